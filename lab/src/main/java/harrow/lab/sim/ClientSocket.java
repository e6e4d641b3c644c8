package harrow.lab.sim;

import harrow.lab.direct.Application;
import harrow.lab.direct.Connection;
import harrow.lab.record.KeyAudit;
import harrow.lab.record.Outcome;
import harrow.lab.record.ViewNotice;
import harrow.lab.scenario.Handling;
import harrow.node.clients.KeptNotice;
import harrow.node.clients.KeptRequest;
import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Request;
import harrow.protocol.api.Audit;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.PostReader;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connection between a simulated node and its application, with a buffer each way. */
final class ClientSocket implements Connection, Outlet {
  /**
   * About what JSON adds to an event, so that a stalled client's buffer fills as a real one does.
   */
  private static final int ENVELOPE_BYTES = 130;

  private static final int MEMBER_BYTES = 30;

  final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final ArrayDeque<Notice> notices = new ArrayDeque<>();
  private final Application application;
  private final Runnable wakeNode;
  private long backlogBytes;

  ClientSocket(Application application, Runnable wakeNode) {
    this.application = application;
    this.wakeNode = wakeNode;
  }

  @Override
  public void join(String group) {
    request(new Request.Join(group));
  }

  @Override
  public void leave(String group) {
    request(new Request.Leave(group));
  }

  @Override
  public void send(String group, long ref, byte[] payload, Handling handling) {
    int holdMs = handling.holdMs().orElse((int) Request.Send.DEFAULT_HOLD_MS);
    Request.Send send =
        new Request.Send(
            group,
            Long.toString(ref),
            new Payload(payload, false),
            holdMs,
            0,
            priorityOf(handling),
            "");
    request(
        handling.kept()
            ? new Request.ForStore(
                new KeptRequest.Keep(send, handling.keepS().getAsInt(), "", null))
            : send);
  }

  private static Priority priorityOf(Handling handling) {
    return switch (handling.priority()) {
      case URGENT -> Priority.URGENT;
      case NORMAL -> Priority.NORMAL;
      case BULK -> Priority.BULK;
    };
  }

  @Override
  public void status(boolean withPeers) {
    request(new Request.Status(false, withPeers));
  }

  @Override
  public void tell(Notice notice) {
    notices.add(notice);
    backlogBytes += size(notice);
  }

  @Override
  public long backlogBytes() {
    return backlogBytes;
  }

  /** The application reads all that is buffered. */
  void read(long nowUs) {
    backlogBytes = 0;
    while (!notices.isEmpty()) {
      switch (notices.removeFirst()) {
        case Notice.Message(Event.Message m) when LivePost.isIn(m.payload()) -> {
          byte[] bytes = LivePost.of(m.payload()).post().body().payload().bytes();
          application.message(nowUs, m.group(), m.view(), m.seq(), m.from(), bytes);
          application.kept(nowUs, m.group(), m.from(), m.proved(), false, bytes);
          String author = m.from().substring(0, m.from().lastIndexOf('/'));
          acknowledge(m.group(), LivePost.of(m.payload()).id(author));
        }
        case Notice.FromStore(
                String group,
                KeptNotice(String _, KeptNotice.Told(PostReader.Message m))) -> {
          application.kept(
              nowUs, group, m.id().author(), m.proved(), true, m.post().body().payload().bytes());
          acknowledge(group, m.id());
        }
        case Notice.Message(Event.Message m) ->
            application.message(nowUs, m.group(), m.view(), m.seq(), m.from(), m.payload().bytes());
        case Notice.Outcome(String group, String ref, Result result, String _) ->
            application.outcome(nowUs, group, Long.parseLong(ref), outcome(result));
        case Notice.View(Event.View v, long nextSeq) ->
            application.view(
                nowUs,
                v.group(),
                new ViewNotice(
                    v.view(),
                    v.me(),
                    v.members(),
                    v.movedWith(),
                    v.keyId(),
                    audit(v.audit()),
                    nextSeq,
                    v.cause()));
        case Notice.Forgery(Event.Forgery forgery) -> application.forgery(nowUs, forgery.view());
        case Notice.Rekeying(String group) -> application.rekeying(nowUs, group);
        case Notice.Left(String group, String reason, boolean confirmed) ->
            application.left(nowUs, group, reason, confirmed);
        case Notice.FromStore _ -> {}
        case Notice.Report report ->
            application.status(report.status().counters(), report.status().peers().size());
        case Notice.Rejected rejected -> application.error(nowUs, rejected.reason());
        case Notice.Hello _,
            Notice.Gap _,
            Notice.Missing _,
            Notice.Belongs _,
            Notice.Revoked _,
            Notice.Reloaded _,
            Notice.Resigned _ -> {}
      }
    }
  }

  private void acknowledge(String group, MessageId id) {
    request(new Request.ForStore(new KeptRequest.Ack(group, "", null, id, null)));
  }

  private void request(Request request) {
    requests.add(request);
    wakeNode.run();
  }

  private static @Nullable KeyAudit audit(@Nullable Audit audit) {
    if (audit == null) {
      return null;
    }
    Audit.Place at = audit.place();
    return new KeyAudit(
        at.leaf(),
        at.subtree(),
        at.parent(),
        at.children(),
        at.top(),
        audit.origin(),
        audit.specimen());
  }

  private static Outcome outcome(Result result) {
    return switch (result) {
      case Result.Stable(String view, long seq) -> Outcome.stable(view, seq);
      case Result.Partial(String view, long seq, List<String> missing) ->
          Outcome.partial(view, seq, missing);
      case Result.Unknown unknown -> Outcome.unknown(unknown.view());
      case Result.Refused(String reason) -> Outcome.refused(reason);
    };
  }

  private static int size(Notice notice) {
    return ENVELOPE_BYTES
        + switch (notice) {
          case Notice.Message(Event.Message message) -> message.payload().bytes().length * 4 / 3;
          case Notice.View(Event.View view, long _) ->
              MEMBER_BYTES * (view.members().size() + view.movedWith().size());
          default -> 0;
        };
  }
}
