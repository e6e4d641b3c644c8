package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Readers;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.kept.Body;
import harrow.protocol.kept.LivePost;
import harrow.protocol.kept.MessageId;
import harrow.protocol.store.PostWriter;
import harrow.protocol.store.Replica;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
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

  /** Before a view's id, it ties only the live copy to that view, and promises no privacy. */
  private static final String LIVE = "live:";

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

  KeptSends(StoreDesk desk, String group, GroupKept kept) {
    this.desk = desk;
    this.group = group;
    this.kept = kept;
  }

  StoreQueue.Write<LivePost> keep(Session session, KeptRequest.Keep request) {
    Request.Send asked = request.send();
    Body body = new Body(asked.payload(), request.keepS(), request.key(), null);
    PostWriter.Manifest manifest =
        request.file() instanceof KeptRequest.File file
            ? new PostWriter.Manifest(
                new PostWriter.Upload(session.id, file.upload()),
                file.name(),
                file.bytes(),
                file.sha256())
            : null;
    return new StoreQueue.Write<>() {
      private Store.Ticket ticket = () -> true;

      private String author = "";
      private KeyOrder.@Nullable Copy copy;
      private Readers readers = new Readers("", Belonging.UNKNOWN);

      /** What is on the disk can no longer be refused, so all that may refuse it comes first. */
      @Override
      public @Nullable String obstacle() {
        if (isForOneViewAlone()) {
          return null;
        }
        if (!(desk.openView(group) instanceof Event.View open)) {
          return "the group had a view";
        }
        return counted(open) < asked.minMembers() && !isForAnother(open)
            ? "the view had " + asked.minMembers() + " members"
            : registerObstacle();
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

      @Override
      public void start(Consumer<Store.Answer<LivePost>> done) {
        if (isForOneViewAlone()) {
          done.accept(
              new Store.Answer<>(
                  null,
                  "a kept message is for all who belong, so it cannot be for one view",
                  true));
          return;
        }
        Event.View open = Objects.requireNonNull(desk.openView(group));
        if (isForAnother(open)) {
          done.accept(
              new Store.Answer<>(
                  null, "it was only for view " + asked.view() + ", which has ended", true));
          return;
        }
        long sinceMs = asked.dateMs().orElse(desk.nowUs() / MS);
        if (sinceMs <= desk.nowUs() / MS - 1000L * request.keepS()) {
          done.accept(new Store.Answer<>(null, "its keep_s has passed since its date", true));
          return;
        }
        author = GroupKept.nameOf(open.me());
        Belonging belonging = kept.followBelonging();

        readers = new Readers(open.view(), belonging);
        long ageUs = Math.max(0, desk.nowUs() / MS - asked.dateMs().orElse(desk.nowUs() / MS)) * MS;
        ticket =
            desk.jobs.write(
                group,
                replica -> replica.kept().writer().send(body, asked.priority(), manifest, ageUs),
                done);
      }

      @Override
      public Send onStored(LivePost live, Send rest) {
        MessageId id = live.id(author);
        tell(session, request, new KeptNotice.Saved(id, live.post().sentUs()));
        copy = copyOf(live);
        Saved saved = new Saved(id, copy, live.toPayload());
        keyOrder.onSaved(copy);
        byToken.put(rest.token(), saved);
        dispatched.put(id, saved);
        if (!keyOrder.mayGoOut(copy)) {
          retractReplacedBy(copy);
        }
        desk.sends.identify(rest, id.text());

        // Its life runs on wherever the live copy waits (H9).
        OptionalLong dateMs = OptionalLong.of(rest.dateMs().orElse(desk.nowUs() / MS));
        if (manifest != null) {
          desk.jobs.tell(group, Replica::announce);
        }
        return rest.carrying(saved.payload, dateMs).onlyFor(readers);
      }

      private KeyOrder.Copy copyOf(LivePost live) {
        return new KeyOrder.Copy(
            request.key(), new StoreQueue.Lane(session.id, asked.priority()), live.post().timeUs());
      }

      @Override
      public boolean isRetracted() {
        return retracted.contains(copy);
      }

      @Override
      public boolean mayGoOut() {
        return copy == null || keyOrder.mayGoOut(copy);
      }

      @Override
      public void onStoredLate(LivePost live) {
        leaveToExchange(live.id(author), copyOf(live), false);
      }

      @Override
      public boolean abandon(boolean started) {
        return ticket.cancel();
      }
    };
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

  private void tell(Session session, KeptRequest request, KeptNotice.News news) {
    session.tell(new Notice.FromStore(group, new KeptNotice(request.ref(), news)));
  }

  /**
   * An old or empty disk may not know all who belong, and those would never be owed the message.
   * Nor may it know the time of its last message, which the others' clocks have passed.
   */
  private @Nullable String registerObstacle() {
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

  /** When a send that waits for the register should be looked at again. */
  long dueUs(long nowUs) {
    return lookUs > nowUs ? lookUs : NEVER;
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

  private void leaveToExchange(MessageId id, KeyOrder.Copy copy, boolean reachedAll) {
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
