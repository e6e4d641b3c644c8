package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Status;
import harrow.store.Draft;
import harrow.store.PostReader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What waits for a sound disk: in which order it goes, and what is said of it. */
class StoreQueueTest {
  private static final int BURST = 2000;

  private final Pair pair = new Pair();
  @AutoClose private InlineStore disk;
  @AutoClose private InlineStore bosDisk;
  private Client ana;

  @BeforeEach
  void start(@TempDir Path directory) {
    var identity = pair.identities.get("ana");
    disk = new InlineStore(directory.resolve("ana"), identity, () -> pair.nowUs);
    bosDisk = new InlineStore(directory.resolve("bo"), pair.identities.get("bo"), () -> pair.nowUs);
    pair.ana.useStore(disk, identity.authority(), Entropy.seeded(1));
    pair.bo.useStore(bosDisk, identity.authority(), Entropy.seeded(2));
    ana = pair.join(pair.ana);
    put("first", "v", Priority.NORMAL);
    pair.runFor(7 * SECOND);
    ana.heard.clear();
  }

  @Test
  void anUrgentOrderOvertakesABurstOfBulk() {
    burst();
    keep("order", 60, Priority.URGENT, 0);
    pair.runFor(SECOND);

    List<StoreNotice> told = told(ana, StoreNotice.class).toList();
    assertThat(told).hasSize(BURST + 1);
    assertThat(told.subList(0, BURST * 3 / 4)).hasAtLeastOneElementOfType(KeptNotice.class);
  }

  @Test
  void butAClientsPutsKeepTheirOrder() {
    burst();
    put("k" + (BURST - 1), "later", Priority.URGENT);
    pair.runFor(SECOND);

    assertThat(told(ana, StoreNotice.Stored.class).toList().getLast().ref()).isEqualTo("later");
  }

  @Test
  void andItNeedNotStayUntilItsBurstHasBeenWritten() {
    burst();
    ana.leave();
    pair.runFor(SECOND);

    Client watcher = pair.join(pair.ana).ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
    pair.runFor(SECOND);
    assertThat(told(watcher, StoreNotice.Value.class)).hasSize(BURST + 1);
  }

  @Test
  void theStatusCountsAHeldKeptSendAndThoseBehindIt() {
    keep("order", 60, Priority.NORMAL, 3);
    ana.ask(new Request.Send(GROUP, "plain", text("plain")));
    pair.runFor(SECOND);
    ana.ask(new Request.Status(true, false));

    Status.Group group = ana.await(Notice.Report.class).status().groups().getFirst();
    assertThat(group.heldSends()).isEqualTo(2);
    assertThat(group.heldBecause()).contains("3 members");
  }

  @Test
  void aPageThatWasReadBeforeAPauseIsReadAgain() {
    readLogThatThenWaits();
    pair.anaPaused = true;
    pair.runFor(9 * SECOND);
    pair.anaPaused = false;
    disk.answersNothing = false;
    pair.runFor(SECOND);

    assertThat(logged()).isEmpty();
    assertThat(told(ana, KeptNotice.class).toList().getLast().news())
        .isInstanceOf(KeptNotice.End.class);
  }

  @Test
  void andOneThatHasWaitedIsLessFresh() {
    readLogThatThenWaits();
    pair.runFor(4 * SECOND);
    disk.answersNothing = false;
    pair.runFor(SECOND);

    assertThat(logged().getFirst().freshUs()).isBetween(4 * SECOND, 5 * SECOND);
  }

  @Test
  void aWallClockThatIsSetReachesTheOthersThoughTheStoreIsIdle() {
    Client bo = pair.join(pair.bo);
    pair.runFor(9 * SECOND);
    disk.sleepsWhenIdle = true;
    disk.wallErrorUs = 3600 * SECOND;
    pair.runFor(SECOND);

    Draft draft = new Draft("k", text("v"), false, Draft.FOR_EVER);
    bo.ask(
        new Request.ForStore(
            new StoreRequest.Put(new Request.Send(GROUP, "r", text("v")), draft, "", null)));
    pair.runFor(SECOND);
    assertThat(told(bo, StoreNotice.Stored.class).toList().getLast().stamp().timeUs())
        .isGreaterThan(3600 * SECOND);
  }

  private void readLogThatThenWaits() {
    keep("order", 10, Priority.NORMAL, 0);
    pair.runFor(SECOND);
    ana.heard.clear();
    disk.answersNothing = true;
    ana.ask(new Request.ForStore(new KeptRequest.Log(GROUP, "log")));
    pair.runFor(100 * MS);
  }

  private List<PostReader.Message> logged() {
    return told(ana, KeptNotice.class)
        .filter(notice -> "log".equals(notice.ref()))
        .flatMap(notice ->
            notice.news() instanceof KeptNotice.Told(PostReader.Message message)
                ? Stream.of(message)
                : Stream.empty())
        .toList();
  }

  private void burst() {
    IntStream.range(0, BURST).forEach(i -> put("k" + i, "v" + i, Priority.BULK));
  }

  private void put(String key, String text, Priority priority) {
    Draft draft = new Draft(key, text(text), false, Draft.FOR_EVER);
    ana.ask(new Request.ForStore(new StoreRequest.Put(send(text, priority, 0), draft, "", null)));
  }

  private void keep(String text, int keepS, Priority priority, int minMembers) {
    Request.Send send = send(text, priority, minMembers);
    ana.ask(new Request.ForStore(new KeptRequest.Keep(send, keepS, "", null)));
  }

  private static Request.Send send(String text, Priority priority, int minMembers) {
    return new Request.Send(GROUP, text, text(text), 30_000, minMembers, priority, "");
  }

  private static Payload text(String text) {
    return new Payload(text.getBytes(UTF_8), true);
  }

  private static <T> Stream<T> told(Client client, Class<T> kind) {
    return client.all(Notice.FromStore.class).stream()
        .map(Notice.FromStore::notice)
        .filter(kind::isInstance)
        .map(kind::cast);
  }
}
