package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Pair.Client;
import harrow.node.store.Deferred;
import harrow.node.store.MachineTime;
import harrow.node.store.SqliteStorage;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Claimed;
import harrow.store.Draft;
import harrow.store.Had;
import harrow.store.Limits;
import harrow.store.LiveRecord;
import harrow.store.PostReader;
import harrow.store.Replicas;
import harrow.store.Unread;
import harrow.store.Will;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk that hangs keeps no client waiting beyond its hold, and makes no answer untrue. */
class HungDiskTest {
  private final Pair pair = new Pair();
  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private final Queue<Consumer<Replicas.Outputs>> answers = new ArrayDeque<>();
  @AutoClose private SqliteStorage storage;
  private Replicas replicas;
  private Client ana;
  private boolean hangs;
  private boolean isChecking;
  private long commits;
  private Runnable afterCommit = () -> {};

  /** While it hangs, one job is stuck in its sync and the others have not begun. */
  private final class HangingStore implements Store {
    @Override
    public long commits() {
      return commits;
    }

    @Override
    public boolean isChecking() {
      return isChecking;
    }

    @Override
    public boolean mayHoldRecords() {
      return false;
    }

    @Override
    public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
      AtomicBoolean taken = new AtomicBoolean();
      jobs.add(() -> {
        Answer<T> answer =
            taken.getAndSet(true)
                ? new Answer<>(null, "it was cancelled", true)
                : new Answer<>(work.apply(replicas), null, false);
        answers.add(_ -> done.accept(answer));
      });
      return () -> !taken.getAndSet(true);
    }

    @Override
    public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
      write(work, done);
    }

    @Override
    public void poll(Replicas.Outputs outputs) {
      while (!jobs.isEmpty() && (!hangs || answers.isEmpty())) {
        replicas.transact(jobs.remove());
        afterCommit.run();
      }
      if (!hangs) {
        replicas.advance();
        while (!answers.isEmpty()) {
          answers.remove().accept(outputs);
        }
      }
    }
  }

  @BeforeEach
  void hangOnceCaughtUp(@TempDir Path directory) {
    Identity identity = pair.identities.get("ana");
    MachineTime time = new MachineTime(() -> pair.nowUs, () -> pair.nowUs, "boot", 0);
    storage = new SqliteStorage(directory, identity, Entropy.seeded(1), time, _ -> {});
    replicas = new Replicas(identity, storage, Limits.DEFAULT, new Deferred(answers::add), _ -> {});
    pair.ana.useStore(new HangingStore(), identity.authority(), Entropy.seeded(2));
    ana = pair.join(pair.ana);
    ask(new StoreRequest.Watch(GROUP));
    claim("early");
    pair.runUntil(() -> told().containsAll(List.of("early stored", "CAUGHT_UP")));
    pair.runFor(SECOND);
    ana.heard.clear();
    hangs = true;
  }

  @ParameterizedTest
  @CsvSource({"false, 0, Unknown", "true, 1, Stable"})
  void aKeptSendThatWaitsGoesLiveOnlyToThoseWhoBelonged(
      boolean belonged, int copies, String result) {
    hangs = false;
    if (belonged) {
      Client earlier = pair.join(pair.bo);
      ana.awaitMembers(2);
      earlier.leave();
      ana.awaitMembers(1);
    }
    pair.runFor(6 * SECOND);
    hangs = true;
    ask(
        new KeptRequest.Keep(
            new Request.Send(GROUP, "order", new Payload(new byte[1], false)), 60, "", null));
    Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    hangs = false;
    pair.runFor(SECOND);

    assertThat(bo.all(Notice.Message.class)).hasSize(copies);
    assertThat(ana.await(Notice.Outcome.class).result().getClass().getSimpleName())
        .isEqualTo(result);
  }

  @Test
  void aLiveMessageIsUnreadOnTheDiskUntilItIsAcknowledged() {
    hangs = false;
    ana.backlogBytes = 1;
    ask(
        new KeptRequest.Keep(
            new Request.Send(GROUP, "order", new Payload(new byte[1], false)), 60, "", null));
    pair.runFor(9 * SECOND);
    assertThat(ana.all(Notice.Message.class)).hasSize(1);
    assertThat(unreadOnDisk()).as("what a restart would tell").hasSize(1);

    MessageId id = LivePost.of(ana.await(Notice.Message.class).message().payload()).id("ana");
    ana.heard.clear();
    ana.backlogBytes = 0;
    pair.runFor(SECOND);
    assertThat(unreadOnDisk()).hasSize(1);
    ask(new KeptRequest.Ack(GROUP, "", null, id, null));
    pair.runFor(SECOND);
    assertThat(unreadOnDisk()).isEmpty();
    assertThat(ana.heard).as("repeats").isEmpty();
  }

  @Test
  void andIsSoFromItsFirstCommit() {
    hangs = false;
    ana.backlogBytes = 1;
    Set<Integer> unreadAtCommits = new HashSet<>();
    afterCommit =
        () -> {
          if (!ana.all(Notice.Message.class).isEmpty()) {
            replicas.advance();
            if (!replicas.of(GROUP).kept().reader().after(null, 1).entries().isEmpty()) {
              unreadAtCommits.add(unreadOnDisk().size());
            }
          }
        };
    ask(
        new KeptRequest.Keep(
            new Request.Send(GROUP, "order", new Payload(new byte[1], false)), 60, "", null));
    pair.runFor(3 * SECOND);

    assertThat(unreadAtCommits).containsExactly(1);
  }

  private List<PostReader.Entry> unreadOnDisk() {
    return new Unread("")
        .next(replicas.of(GROUP).kept(), null, new Had(), Long.MAX_VALUE)
        .entries();
  }

  @Test
  void eachRequestIsAnsweredWhenItsHoldEndsAndWhatWasRefusedNeverHappens() {
    put("syncing", 6000);
    put("queued", 6000);
    send("hasty", 1000);
    send("patient", 30_000);
    pair.runFor(1002 * MS);
    assertThat(told()).containsExactly("hasty Refused");
    pair.runFor(5100 * MS);
    assertThat(told())
        .containsExactly(
            "hasty Refused", "watch failed", "syncing Unknown", "queued Refused", "patient Stable");

    ana.heard.clear();
    int waiting = jobs.size();
    put("meanwhile", 100);
    put("afterwards", 30_000);
    pair.runFor(SECOND);
    assertThat(jobs).hasSize(waiting);
    hangs = false;
    pair.runFor(SECOND);
    assertThat(told())
        .containsExactlyInAnyOrder(
            "meanwhile Refused",
            "value syncing",
            "CAUGHT_UP",
            "afterwards stored",
            "value afterwards",
            "afterwards Stable");
  }

  @Test
  void aDiskThatIsKnownToHangHoldsUpNoSendWhateverTheHolds() {
    put("syncing", Integer.MAX_VALUE);
    pair.runFor(8 * SECOND);
    put("queued", Integer.MAX_VALUE);
    pair.runFor(SECOND);
    assertThat(told()).containsExactly("watch failed");

    send("plain", 30_000);
    pair.runFor(100 * MS);
    assertThat(told())
        .containsExactly("watch failed", "syncing Unknown", "queued Refused", "plain Stable");
  }

  @Test
  void aHoldCountsFromWhenTheDiskFellSilent() {
    put("first", 8000);
    pair.runFor(9 * SECOND);
    put("second", 8000);
    put("patient", 13_000);
    pair.runFor(100 * MS);
    assertThat(told()).containsExactly("watch failed", "first Unknown", "second Refused");

    pair.runFor(5 * SECOND);
    assertThat(told()).endsWith("patient Refused");
  }

  @Test
  void neitherAClaimNorAReleaseThatFailedLeavesAWillToFire() {
    claim("late");
    waitOutTheDefaultHold();
    ask(new StoreRequest.Release(GROUP, "release", "early", false));
    waitOutTheDefaultHold();
    assertThat(told()).containsExactly("watch failed", "late Unknown", "release Unknown");

    Client witness = pair.join(pair.ana);
    hangs = false;
    claim("kept");
    pair.runFor(SECOND);
    ana.leave();
    pair.runFor(2 * SECOND);
    assertThat(witness.all(Notice.Message.class))
        .map(each -> new String(each.message().payload().bytes(), UTF_8))
        .containsExactly("kept");
  }

  @ParameterizedTest
  @CsvSource({"''", "pump"})
  void aWillGoesOutAllTheSameAndOnlyOnce(String key) {
    Client witness = claimAndHang(key);
    ana.leave();
    pair.runFor(9 * SECOND);
    assertThat(witness.all(Notice.Message.class)).hasSize(2);

    hangs = false;
    pair.runFor(9 * SECOND);
    assertThat(witness.all(Notice.Message.class)).hasSize(2);
    assertThat(replicas.of(GROUP).claims().ids()).isEmpty();
    assertThat(replicas.of(GROUP).read(0, Long.MAX_VALUE).values())
        .map(value -> value.record().stamp())
        .isEqualTo(
            witness.all(Notice.Message.class).stream()
                .map(each -> each.message().payload())
                .filter(Payload::stored)
                .map(payload -> LiveRecord.of(payload).record().stamp())
                .toList());
  }

  @Test
  void butNotOnceALaterConnectionHasBeenHeard() {
    Client witness = claimAndHang("");
    Client elsewhere = pair.join(pair.bo);
    elsewhere.awaitMembers(2);
    var later = new Claimed(List.of(new Claimed.Name("pump", Long.MAX_VALUE)), text("here"));
    elsewhere.ask(new Request.Send(GROUP, "1", later.toPayload())).await(Notice.Outcome.class);
    ana.leave();
    pair.runFor(9 * SECOND);

    assertThat(witness.all(Notice.Message.class))
        .map(each -> new String(each.message().payload().bytes(), UTF_8))
        .doesNotContain("dead")
        .contains("here");
  }

  @Test
  void andStillReplacesWhatItsClientHadLeftAtTheDisk() {
    claimAndHang("pump");
    put("other", 30_000);
    put("pump", 30_000);
    pair.runFor(SECOND);
    ana.leave();
    pair.runFor(9 * SECOND);
    hangs = false;
    pair.runFor(9 * SECOND);
    assertThat(replicas.of(GROUP).read(0, Long.MAX_VALUE).values())
        .filteredOn(value -> value.record().draft().key().equals("pump"))
        .map(value -> new String(value.record().draft().payload().bytes(), UTF_8))
        .containsExactly("dead");
  }

  @Test
  void butNotOverALaterClaimThatTheDiskHadTaken() {
    hangs = false;
    Client witness = pair.join(pair.ana);
    replicas.transact(() -> replicas.of(GROUP).claims().claim(7, "early", null));
    hangs = true;
    ana.leave();
    waitOutTheDefaultHold();
    assertThat(witness.all(Notice.Message.class)).isEmpty();
  }

  /** The will of the claim "early" will fire too. */
  private Client claimAndHang(String key) {
    hangs = false;
    Will will = new Will(new Draft(key, text("dead"), false, Draft.FOR_EVER), Priority.NORMAL);
    ask(new StoreRequest.Claim(GROUP, "pump", "pump", will));
    Client witness = pair.join(pair.ana);
    pair.runFor(SECOND);
    hangs = true;
    return witness;
  }

  @Test
  void aDiskThatGetsThroughCommitsIsOnlySlow() {
    pair.join(pair.bo).awaitMembers(2);
    for (int commit = 0; commit < 5; commit++) {
      pair.runFor(3 * SECOND);
      commits++;
    }

    assertThat(told()).isEmpty();
    assertThat(pair.ana.stores()).noneMatch(it -> StoreQueue.DISK_HANGS.equals(it.failure()));
  }

  @Test
  void aLongCheckAtAStartIsCalledThat() {
    isChecking = true;
    pair.join(pair.bo).awaitMembers(2);
    pair.runFor(8 * SECOND);

    assertThat(pair.ana.stores().getFirst().failure()).endsWith("the whole store to check it");
  }

  @Test
  void aWatcherIsToldEvenIfNoClientWrites() {
    pair.join(pair.bo).awaitMembers(2);
    pair.runFor(8 * SECOND);

    assertThat(told()).containsExactly("watch failed");
    assertThat(pair.ana.stores().getFirst().failure()).isEqualTo(StoreQueue.DISK_HANGS);
  }

  @Test
  void aKeptSendThatTheDiskHasBegunIsUnknownAndIsNotSaidToBeSaved() {
    for (String ref : List.of("syncing", "queued")) {
      pair.runFor(2 * SECOND);
      ask(new KeptRequest.Keep(new Request.Send(GROUP, ref, text("v"), 1000, 0), 60, "", null));
    }
    pair.runFor(9 * SECOND);
    assertThat(told())
        .containsExactlyInAnyOrder("watch failed", "syncing Unknown", "queued Refused");

    hangs = false;
    pair.runFor(SECOND);
    assertThat(told()).doesNotContain("syncing Saved", "syncing Stable");
    assertThat(pair.ana.stores().getFirst().keptMessages()).isOne();
  }

  @Test
  void aShortHoldCountsAtTheDiskTooAndAlarmsNobodyElse() {
    put("hasty", 1000);
    pair.runFor(1100 * MS);
    assertThat(told()).containsExactly("hasty Unknown");

    int waiting = jobs.size();
    put("next", 30_000);
    pair.runFor(100 * MS);
    assertThat(jobs).hasSize(waiting);
    hangs = false;
    pair.runFor(SECOND);
    assertThat(told()).contains("next Stable").doesNotContain("hasty stored", "watch failed");
  }

  @Test
  void aStopIsOverInTimeAndOnlyOnceEachRequestHasItsOneAnswer() {
    pair.runFor(3 * SECOND);
    put("syncing", 30_000);
    ask(new KeptRequest.Keep(new Request.Send(GROUP, "queued", text("v")), 60, "", null));
    send("behind", 30_000);
    ask(new KeptRequest.Log(GROUP, "log"));
    pair.runFor(100 * MS);
    long beganUs = pair.nowUs;
    pair.ana.stop(beganUs);
    pair.runUntil(pair.ana::hasStopped);

    assertThat(pair.nowUs - beganUs).isLessThan(5 * SECOND);
    assertThat(told())
        .filteredOn(each -> !each.equals("watch failed"))
        .containsExactlyInAnyOrder("syncing Unknown", "queued Refused", "behind Refused");
    assertThat(ana.all(Notice.Left.class)).hasSize(1);
    assertThat(ana.all(Notice.Rejected.class)).map(Notice.Rejected::ref).containsExactly("log");

    ana.heard.clear();
    hangs = false;
    pair.runFor(SECOND);
    assertThat(ana.heard).as("second answers").isEmpty();
    assertThat(pair.ana.stores().getFirst().keptMessages()).as("what was refused").isZero();
  }

  private void waitOutTheDefaultHold() {
    for (long ms = 0; ms <= Request.Send.DEFAULT_HOLD_MS; ms += 1000) {
      pair.runFor(SECOND);
    }
  }

  @Test
  void aNodeThatWasPausedDoesNotBlameItsDisk() {
    put("k", 1000);
    pair.runFor(SECOND / 100);
    pair.anaPaused = true;
    pair.runFor(8 * SECOND);
    pair.anaPaused = false;
    pair.runFor(SECOND / 100);
    hangs = false;
    pair.runFor(SECOND);

    assertThat(told()).contains("k stored").doesNotContain("watch failed");
  }

  private void put(String key, long holdMs) {
    Draft draft = new Draft(key, text("v"), false, Draft.FOR_EVER);
    ask(new StoreRequest.Put(new Request.Send(GROUP, key, text("v"), holdMs, 0), draft, "", null));
  }

  private void send(String ref, long holdMs) {
    ana.ask(new Request.Send(GROUP, ref, text(ref), holdMs, 0));
  }

  private void claim(String name) {
    Will will = new Will(new Draft("", text(name), false, Draft.FOR_EVER), Priority.NORMAL);
    ask(new StoreRequest.Claim(GROUP, name, name, will));
  }

  private void ask(StoreRequest request) {
    ana.ask(new Request.ForStore(request));
  }

  private static Payload text(String text) {
    return new Payload(text.getBytes(UTF_8), true);
  }

  private List<String> told() {
    List<String> told = new ArrayList<>();
    for (Notice notice : ana.heard) {
      if (notice instanceof Notice.Outcome outcome) {
        told.add(outcome.ref() + " " + outcome.result().getClass().getSimpleName());
      } else if (notice instanceof Notice.FromStore(String _, StoreNotice said)) {
        told.add(
            switch (said) {
              case StoreNotice.Conflict _ -> "conflict";
              case StoreNotice.Stored stored -> stored.ref() + " stored";
              case StoreNotice.Value value -> "value " + value.value().record().draft().key();
              case StoreNotice.Mark mark -> mark.name();
              case StoreNotice.WatchFailed _ -> "watch failed";
              case KeptNotice kept -> kept.ref() + " " + kept.news().getClass().getSimpleName();
            });
      }
    }
    return told;
  }
}
