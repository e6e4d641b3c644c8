package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Readers;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Kept;
import harrow.store.PostWriter;
import harrow.store.Recall;
import harrow.store.Refusal;
import harrow.store.Replica;
import harrow.store.Tokens;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One kept send, from its request until its live copy is handed to the view (H3). A repeat under a
 * known token has no conditions to meet, and no live copy (H14).
 */
final class KeptSend implements StoreQueue.Write<Tokens.Sent> {
  /** Before a view's id, it ties only the live copy to that view, and promises no privacy. */
  private static final String LIVE = "live:";

  private static final Result REPEATED =
      new Result.Unknown(
          "", false, "it was saved before under that token; its receipts say who has it");

  private static final Result NOT_LIVE =
      new Result.Unknown(
          "", false, "a lost disk may have used its token, so members fetch it and drop a repeat");

  private final StoreDesk desk;
  private final GroupKept kept;
  private final Session session;
  private final Send admitted;
  private final KeptRequest.Keep request;
  private final Request.Send asked;
  private final String group;
  private final PostWriter.@Nullable Manifest manifest;

  private Store.Ticket ticket = () -> true;
  private String author = "";
  private KeyOrder.@Nullable Copy copy;
  private Readers readers = new Readers("", Belonging.UNKNOWN);
  private boolean hasLookedUp;
  private boolean isLookingUp;
  private boolean isTokenKnown;

  KeptSend(
      StoreDesk desk, GroupKept kept, Session session, Send admitted, KeptRequest.Keep request) {
    this.admitted = admitted;
    this.desk = desk;
    this.kept = kept;
    this.session = session;
    this.request = request;
    asked = request.send();
    group = asked.group();
    manifest =
        request.file() instanceof KeptRequest.File file
            ? new PostWriter.Manifest(
                new PostWriter.Upload(session.id, file.upload()),
                file.name(),
                file.bytes(),
                file.sha256())
            : null;
  }

  /** What is on the disk can no longer be refused, so all that may refuse it comes first. */
  @Override
  public @Nullable String obstacle() {
    String unmet = isTokenKnown || isForOneViewAlone() ? null : unmetCondition();
    if (unmet != null && hasToken() && !hasLookedUp) {
      hasLookedUp = true;
      isLookingUp = true;
      desk.jobs.write(
          group,
          replica -> replica.kept().tokens().isKnown(request.once()),
          answer -> {
            isLookingUp = false;
            answer.match(known -> isTokenKnown = known, _ -> {});
          });
    }
    return unmet;
  }

  @Override
  public boolean mayOvertake() {
    return request.key().isEmpty() && manifest == null;
  }

  @Override
  public boolean mayBeRepeat() {
    return hasToken() && ((obstacle() != null && isLookingUp) || isTokenKnown);
  }

  private @Nullable String unmetCondition() {
    if (!(desk.openView(group) instanceof Event.View open)) {
      return "the group had a view";
    }
    String forTokens = hasToken() ? kept.sends.tokenObstacle(open) : null;
    if (counted(open) < asked.minMembers() && !isForAnother(open)) {
      return "the view had " + asked.minMembers() + " members";
    }
    return kept.sends.registerObstacle() instanceof String forRegister ? forRegister : forTokens;
  }

  private long counted(Event.View open) {
    String self = GroupKept.nameOf(open.me());
    return open.members().size()
        - open.absence().passing().stream()
            .filter(visitor -> !asked.countsVisitors() && !visitor.equals(self))
            .count();
  }

  private boolean isForAnother(Event.View open) {
    return !asked.view().isEmpty() && !asked.view().equals(LIVE + open.view());
  }

  private boolean isForOneViewAlone() {
    return !asked.view().isEmpty() && !asked.view().startsWith(LIVE);
  }

  private boolean hasToken() {
    return !request.once().isEmpty();
  }

  @Override
  public void start(Consumer<Store.Answer<Tokens.Sent>> done) {
    String objection = objection();
    if (objection != null && !hasToken()) {
      done.accept(new Store.Answer<>(null, objection, true));
      return;
    }
    if (objection == null) {
      Event.View open = Objects.requireNonNull(desk.openView(group));
      author = GroupKept.nameOf(open.me());
      readers = new Readers(open.view(), kept.followBelonging());
    }
    long ageUs = Math.max(0, desk.nowUs() / MS - sinceMs()) * MS;
    ticket =
        desk.sends.write(
            desk.jobs, group, admitted, replica -> store(replica.kept(), objection, ageUs), done);
  }

  private long sinceMs() {
    return asked.dateMs().orElse(desk.nowUs() / MS);
  }

  /** Why it must not be stored as a new message, or null if it may. */
  private @Nullable String objection() {
    if (isTokenKnown) {
      return "its token has expired just now";
    }
    if (isForOneViewAlone()) {
      return "a kept message is for all who belong, so it cannot be for one view";
    }
    if (isForAnother(Objects.requireNonNull(desk.openView(group)))) {
      return "it was only for view " + asked.view() + ", which has ended";
    }
    return sinceMs() <= desk.nowUs() / MS - 1000L * request.keepS()
        ? "its keep_s has passed since its date"
        : null;
  }

  /** It runs on the store's thread. */
  private Tokens.Sent store(Kept disk, @Nullable String objection, long ageUs) {
    Body body = new Body(asked.payload(), request.keepS(), request.key(), null);
    Function<Body, LivePost> anew =
        whole -> {
          if (objection != null) {
            throw new Refusal(objection);
          }
          return disk.writer().send(whole, asked.priority(), manifest, ageUs);
        };
    if (!hasToken()) {
      return new Tokens.First(anew.apply(body), Recall.WHOLE);
    }
    Tokens.Sent sent = disk.tokens().once(request.once(), body, manifest, anew);
    if (sent instanceof Tokens.Repeat repeat && manifest != null) {
      if (disk.tokens().lacksFileOf(repeat)) {
        // To the first one's recipients this copy only brings the file.
        Body copied = Tokens.withToken(body, request.once());
        disk.tokens().requireOutlasts(repeat, copied);
        LivePost supply = disk.writer().send(copied, asked.priority(), manifest, 0);
        author = repeat.id().author();
        if (disk.tokens().reachesFurther(supply.id(author), repeat)) {
          return new Tokens.First(supply, Recall.PARTIAL);
        }
        disk.live().onOutcome(supply.id(author));
      }
      disk.writer().abandon(manifest.upload()::equals);
    }
    return sent;
  }

  @Override
  public @Nullable Send onStored(Tokens.Sent sent, Send rest) {
    return switch (sent) {
      case Tokens.First(LivePost live, Recall recall) -> onFirst(live, recall, rest);
      case Tokens.Repeat repeat -> {
        tellSaved(rest, new KeptNotice.Saved(repeat.id(), repeat.sentUs(), repeat, false));
        if (manifest != null) {
          desk.jobs.tell(group, Replica::announce);
        }
        desk.sends.close(new Event.Outcome(group, rest.token(), REPEATED));
        yield null;
      }
    };
  }

  private @Nullable Send onFirst(LivePost live, Recall recall, Send rest) {
    MessageId id = live.id(author);
    tellSaved(rest, new KeptNotice.Saved(id, live.post().sentUs(), null, recall != Recall.WHOLE));
    if (recall == Recall.PARTIAL) {
      kept.sends.leaveToExchange(id, copyOf(live), false);
      desk.sends.close(new Event.Outcome(group, rest.token(), NOT_LIVE));
      return null;
    } else if (recall == Recall.OF_VIEW) {
      readers = new Readers(readers.view(), Belonging.UNKNOWN);
    }
    Payload payload = live.toPayload();
    copy = copyOf(live);
    kept.sends.onSaved(rest, id, copy, payload);
    if (manifest != null) {
      desk.jobs.tell(group, Replica::announce);
    }
    // Its life runs on wherever the live copy waits (H9).
    return rest.carrying(payload, OptionalLong.of(sinceMs())).onlyFor(readers);
  }

  private void tellSaved(Send send, KeptNotice.Saved saved) {
    kept.sends.tell(session, request, saved);
    desk.sends.identify(send, saved.id().text());
  }

  private KeyOrder.Copy copyOf(LivePost live) {
    return new KeyOrder.Copy(
        request.key(), new StoreQueue.Lane(session.id, asked.priority()), live.post().timeUs());
  }

  @Override
  public boolean isRetracted() {
    return copy != null && kept.sends.isRetracted(copy);
  }

  @Override
  public boolean mayGoOut() {
    return copy == null || kept.sends.mayGoOut(copy);
  }

  @Override
  public void onStoredLate(Tokens.Sent sent) {
    if (sent instanceof Tokens.First(LivePost live, Recall _)) {
      kept.sends.leaveToExchange(live.id(author), copyOf(live), false);
    }
  }

  @Override
  public boolean abandon(boolean started) {
    return ticket.cancel();
  }
}
