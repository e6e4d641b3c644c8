package harrow.node.clients;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.store.Will;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes each of a client's requests for the store to the part that serves it. */
final class StoreRequests {
  private static final Payload NOTHING = new Payload(new byte[0], false);

  private final StoreDesk desk;

  StoreRequests(StoreDesk desk) {
    this.desk = desk;
  }

  void handle(Session session, StoreRequest request) {
    String group = request.group();
    switch (request) {
      case StoreRequest.Put put ->
          admit(session, put.send(), (at, send) -> at.put(session, send, put));
      case StoreRequest.Claim claim ->
          admit(
              session,
              roomFor(group, claim.ref(), claim.will()),
              (at, send) -> at.claim(session, send, claim));
      case StoreRequest.Release release -> {
        Will will =
            desk.find(group) instanceof GroupStore at ? at.wills.firedBy(session, release) : null;
        admit(
            session,
            roomFor(group, release.ref(), will),
            (at, send) -> at.release(session, send, release));
      }
      case KeptRequest.Keep keep ->
          admit(session, keep.send(), (at, send) -> at.keep(session, send, keep));
      case KeptRequest.Upload upload ->
          admit(session, upload.send(), (at, send) -> at.upload(session, send, upload));
      case KeptRequest.Log log -> inquire(new Inquiry.Log(desk, session, log));
      case KeptRequest.Follow follow -> inquire(new Inquiry.Follow(desk, session, follow));
      case KeptRequest.Receipts receipts -> inquire(new Inquiry.Tallies(desk, session, receipts));
      case KeptRequest.Download download -> inquire(new Inquiry.Download(desk, session, download));
      case KeptRequest.Cancel cancel -> desk.engage(group).kept.cancel(session, cancel.ref());
      case KeptRequest.Ack ack -> {
        if (desk.find(group) != null || desk.outputs.hasRecordsOf(group)) {
          desk.engage(group).kept.acknowledge(session, ack);
        }
      }
      case StoreRequest.Watch watch -> {
        if (desk.switchboard.barTo(group) instanceof String bar) {
          session.tell(new Notice.FromStore(group, new StoreNotice.WatchFailed(bar)));
        } else if (desk.switchboard.holds(session, group)) {
          desk.engage(group).watch(session, watch.again());
        } else {
          session.tell(
              new Notice.FromStore(
                  group, new StoreNotice.WatchFailed("join " + group + " before watching it")));
        }
      }
    }
  }

  /** It is never sent, and only opens the account of a claim or a release. */
  private static Request.Send roomFor(String group, String ref, @Nullable Will will) {
    return new Request.Send(group, ref, will == null ? NOTHING : will.draft().payload());
  }

  private void inquire(Inquiry<?> inquiry) {
    if (desk.switchboard.hasStopped()) {
      inquiry.onStopped();
    } else if (!(inquiry instanceof Inquiry.Tallies)
        && desk.switchboard.barTo(inquiry.group) instanceof String bar) {
      inquiry.session.tell(new Notice.Rejected(bar, inquiry.group, inquiry.ref));
    } else if (desk.pages.admit(inquiry) instanceof String reason) {
      inquiry.session.tell(new Notice.Rejected(reason, inquiry.group, inquiry.ref));
    } else {
      desk.engage(inquiry.group).kept.inquire(inquiry);
    }
  }

  private void admit(Session session, Request.Send request, BiConsumer<GroupStore, Send> admitted) {
    if (desk.switchboard.admit(session, request) instanceof Send send) {
      if (desk.isStopping()) {
        desk.sends.refuse(request.group(), send, Switchboard.STOPPING);
      } else {
        admitted.accept(desk.engage(request.group()), send);
      }
    }
  }
}
