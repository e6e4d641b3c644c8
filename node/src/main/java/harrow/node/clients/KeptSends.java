package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.PostWriter;
import harrow.store.Tokens;
import harrow.store.kept.MessageId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes one group's kept sends to the disk and then into the view (H3). */
final class KeptSends {
  /** A membership's first kept send waits this long at most to learn who belongs (H2). */
  private static final long AWAIT_REGISTER_US = 5 * SECOND;

  /**
   * While it has met nobody, it waits only for as long as members on its own network take to
   * answer.
   */
  private static final long AWAIT_COMPANY_US = 2 * SECOND;

  private static final long LOOK_US = 50 * MS;

  /** A saved message whose live copy has yet to have its outcome. */
  private record Saved(MessageId id, KeyOrder.Copy copy, Payload payload) {}

  private final StoreDesk desk;
  private final String group;
  private final GroupKept kept;
  private final KeyOrder keyOrder = new KeyOrder();
  private final Map<Long, Saved> byToken = new HashMap<>();
  private final Map<MessageId, Saved> dispatched = new HashMap<>();
  private final Set<KeyOrder.Copy> retracted = new HashSet<>();
  private final Set<Session> uploaders = new HashSet<>();

  private long lookUs;
  private long recallUs;
  private boolean isRecalling;

  KeptSends(StoreDesk desk, String group, GroupKept kept) {
    this.desk = desk;
    this.group = group;
    this.kept = kept;
  }

  StoreQueue.Write<Tokens.Sent> keep(Session session, Send send, KeptRequest.Keep request) {
    return new KeptSend(desk, kept, session, send, request);
  }

  /** A message is on the disk, and that send is to carry its live copy. */
  void onSaved(Send send, MessageId id, KeyOrder.Copy copy, Payload payload) {
    Saved saved = new Saved(id, copy, payload);
    keyOrder.onSaved(copy);
    byToken.put(send.token(), saved);
    dispatched.put(id, saved);
    if (!keyOrder.mayGoOut(copy)) {
      retractReplacedBy(copy);
    }
  }

  boolean isRetracted(KeyOrder.Copy copy) {
    return retracted.contains(copy);
  }

  boolean mayGoOut(KeyOrder.Copy copy) {
    return keyOrder.mayGoOut(copy);
  }

  StoreQueue.Write<Long> upload(Session session, KeptRequest.Upload request) {
    PostWriter.Upload upload = new PostWriter.Upload(session.id, request.upload());
    uploaders.add(session);
    return new StoreQueue.Write<>() {
      @Override
      public @Nullable String obstacle() {
        return request.offset() == 0 ? registerObstacle() : null;
      }

      @Override
      public void start(Consumer<Store.Answer<Long>> done) {
        kept.followBelonging();
        desk.jobs.write(
            group,
            replica ->
                replica
                    .kept()
                    .writer()
                    .upload(
                        upload,
                        request.offset(),
                        request.send().payload().bytes(),
                        request.keepS()),
            done);
      }

      @Override
      public @Nullable Send onStored(Long bytes, Send send) {
        desk.sends.forget(send);
        tell(session, request, new KeptNotice.Uploaded(bytes));
        return null;
      }

      @Override
      public boolean abandon(boolean started) {
        return true;
      }
    };
  }

  void tell(Session session, KeptRequest request, KeptNotice.News news) {
    session.tell(new Notice.FromStore(group, new KeptNotice(request.ref(), news)));
  }

  /**
   * An old or empty disk may not know all who belong, and those would never be owed the message.
   * Nor may it know the time of its last message, which the others' clocks have passed.
   */
  @Nullable String registerObstacle() {
    if (!(desk.tenure(group) instanceof Tenure tenure)) {
      return "the group had a view";
    }
    long nowUs = desk.nowUs();
    boolean overdue =
        tenure.companyUs == NEVER
            ? nowUs >= tenure.firstViewUs + AWAIT_COMPANY_US
            : nowUs >= tenure.companyUs + AWAIT_REGISTER_US;
    if (!overdue && !(tenure.knowsWhoBelongs && tenure.hasOthersClocks) && nowUs >= lookUs) {
      lookUs = nowUs + LOOK_US;
      tenure.knowsWhoBelongs |= desk.absence(group).complete();
    }
    if (overdue || (tenure.knowsWhoBelongs && tenure.hasOthersClocks)) {
      return null;
    }
    return tenure.knowsWhoBelongs
        ? "the node had heard from the group"
        : "the node had learned who belongs to the group";
  }

  /** Nor may it know the tokens that this device has used, which the members' messages bear. */
  @Nullable String tokenObstacle(Event.View open) {
    if (!(desk.tenure(group) instanceof Tenure tenure)
        || open.members().size() == 1
        || tenure.recalledIn.equals(open.view())) {
      return null;
    }
    if (!isRecalling && desk.nowUs() >= recallUs) {
      isRecalling = true;
      kept.followBelonging();
      desk.jobs.write(
          group,
          replica -> replica.kept().tokens().awaitView(),
          answer -> {
            isRecalling = false;
            // A disk that fails says so to the send itself.
            if (Boolean.TRUE.equals(answer.value())) {
              recallUs = desk.nowUs() + LOOK_US;
            } else {
              tenure.recalledIn = open.view();
            }
          });
    }
    return "the node had fetched its earlier messages, to learn their tokens";
  }

  /** When a send that waits for the register or for tokens should be looked at again. */
  long dueUs(long nowUs) {
    return Math.min(lookUs > nowUs ? lookUs : NEVER, recallUs > nowUs ? recallUs : NEVER);
  }

  /** Whether those are the very bytes that this node signed, so that they need no check. */
  boolean isOwn(MessageId id, Payload payload) {
    if (!(dispatched.remove(id) instanceof Saved own)
        || !Arrays.equals(own.payload.bytes(), payload.bytes())) {
      return false;
    }
    settle(own);
    return true;
  }

  /** So it waits only for a copy that has left this node, and not for a backlog. */
  private void retractReplacedBy(KeyOrder.Copy copy) {
    byToken.entrySet().stream()
        .filter(each -> copy.replacesLessUrgent(each.getValue().copy))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::copyOf)
        .toList()
        .forEach(each -> {
          retracted.add(each.getValue().copy);
          desk.retract(group, each.getKey());
        });
    desk.wake();
  }

  private void settle(Saved own) {
    if (keyOrder.onSettled(own.copy)) {
      desk.wake();
    }
  }

  void leaveToExchange(MessageId id, KeyOrder.Copy copy, boolean reachedAll) {
    keyOrder.afterEarlier(
        copy,
        () ->
            desk.jobs.tell(
                group,
                replica -> {
                  replica.kept().live().onOutcome(id);
                  if (!reachedAll) {
                    replica.announce();
                  }
                }));
  }

  Event.Outcome onOutcome(Event.Outcome outcome) {
    if (byToken.isEmpty() || !(byToken.remove(outcome.token()) instanceof Saved own)) {
      return outcome;
    }
    dispatched.remove(own.id);
    retracted.remove(own.copy);
    settle(own);
    leaveToExchange(own.id, own.copy, outcome.result() instanceof Result.Stable);
    return GroupStore.ofStored(outcome);
  }

  void abandon(Session session, String upload) {
    if (uploaders.contains(session)) {
      desk.jobs.tell(
          group,
          replica ->
              replica.kept().writer().abandon(new PostWriter.Upload(session.id, upload)::equals));
    }
  }

  void dismiss(Predicate<Session> gone) {
    for (Session session : uploaders.stream().filter(gone).toList()) {
      uploaders.remove(session);
      desk.jobs.tell(
          group,
          replica -> replica.kept().writer().abandon(upload -> upload.client() == session.id));
    }
  }

  /** Whether some that are saved have yet to have their outcomes. */
  boolean haveLiveCopies() {
    return !byToken.isEmpty();
  }

  boolean isIdle() {
    return byToken.isEmpty() && uploaders.isEmpty();
  }
}
