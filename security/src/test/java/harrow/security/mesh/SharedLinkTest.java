package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.roster.Rank;
import harrow.testing.OpenBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** O14: the groups of two nodes share a link of 128 kbit/s. */
class SharedLinkTest {
  private static final long RATE = 16_000;

  private final Mesh mesh = new Mesh(1, MS);
  private final Host hq = mesh.start(mesh.enrol("hq", "*"), "hq");
  private final Host valley = mesh.start(mesh.enrol("valley", "*"), "valley");
  private final Bottleneck link =
      new Bottleneck(mesh, List.of(hq), List.of(valley), RATE).withDelay(40 * MS);
  private long token;

  @Test
  void aBurstOfUrgentMessagesIsCarriedAndHoldsNoAcknowledgementUp() {
    List<String> groups = join(hq, hq);
    for (int i = 0; i < 150; i++) {
      send(valley, groups.getFirst(), Priority.URGENT, 4000);
    }
    link.runFor(2 * SECOND);

    assertThat(waitUs(hq, groups.getLast(), 20)).isLessThan(3 * SECOND);
    link.runFor(70 * SECOND);
    assertThat(valley.results()).hasSize(150).allMatch(Result.Stable.class::isInstance);
  }

  @ParameterizedTest
  @CsvSource({
    "hq,hq,0",
    "hq,hq,1",
    "valley,valley,0",
    "valley,valley,1",
    "hq,valley,0",
    "hq,valley,1"
  })
  void aNormalSendPassesAnotherGroupsBulk(String oneRoot, String otherRoot, int busy) {
    List<String> groups =
        join(oneRoot.equals("hq") ? hq : valley, otherRoot.equals("hq") ? hq : valley);
    for (int i = 0; i < 15; i++) {
      send(valley, groups.get(busy), Priority.BULK, 60_000);
    }

    for (int bytes : List.of(20, 16_000, 20, 20)) {
      link.runFor(SECOND);
      assertThat(waitUs(valley, groups.get(1 - busy), bytes))
          .isLessThan(2 * SECOND + 2 * bytes * SECOND / RATE);
    }
  }

  @Test
  void soDoesALongOne() {
    List<String> groups = join(hq, hq);
    send(valley, groups.getFirst(), Priority.BULK, 40_000);
    link.runFor(10 * MS);
    send(valley, groups.getLast(), Priority.NORMAL, 60_000);
    link.runFor(20 * SECOND);

    assertThat(valley.all(Event.Outcome.class)).map(Event.Outcome::token).containsExactly(2L, 1L);
  }

  @Test
  void whatCannotGoOutWithinItsHoldIsRefused() {
    String group = join(hq, hq).getFirst();
    for (int i = 0; i < 150; i++) {
      Payload report = new Payload(new byte[4000], false);
      valley.engine().send(mesh.nowUs(), group, new Send(++token, 1, report, 1000, 0));
    }
    link.runFor(10 * SECOND);

    assertThat(valley.results().size()).as("outcomes of a perishable burst").isEqualTo(150);
  }

  /** Five times as much is offered as the link carries, and each report may be held for 5 s. */
  @Test
  void ofALastingFloodTheFreshestAreCarried() {
    String group = join(hq, hq).getFirst();
    for (int i = 0; i < 800; i++) {
      if (i == 700) {
        valley.forgetEvents();
      }
      Payload report = new Payload(new byte[2000], false);
      valley.engine().send(mesh.nowUs(), group, new Send(i, 1, report, 5000, 0));
      link.runFor(25 * MS);
    }

    assertThat(valley.all(Event.Outcome.class))
        .filteredOn(outcome -> outcome.result() instanceof Result.Stable)
        .map(Event.Outcome::token)
        .as("those that were stable in the last 2.5 s, none of them 4 s older than that")
        .hasSizeGreaterThan(12)
        .allMatch(each -> each > 700 - 160);
  }

  @Test
  void aClientMaySendAShortBurstAndHangUp() {
    String group = join(hq, hq).getFirst();
    for (int i = 0; i < 50; i++) {
      send(hq, group, Priority.NORMAL, 4000);
    }
    link.runFor(5 * SECOND);
    for (int i = 0; i < 200; i++) {
      send(valley, group, Priority.NORMAL, 20);
    }

    valley.engine().withdraw(mesh.nowUs(), group, 1);
    link.runFor(20 * SECOND);

    assertThat(valley.results()).hasSize(200).allMatch(Result.Stable.class::isInstance);
  }

  @Test
  @OpenBug(id = "B68", failsWith = "floods that kept it waiting")
  void theFirstUrgentSendUnderAFloodOnASatelliteLink() {
    assertThat(
            IntStream.of(2, 8, 12)
                .filter(seconds -> new SharedLinkTest().urgentWaitUs(seconds) > 3 * SECOND))
        .as("seconds of the floods that kept it waiting over 3 s")
        .isEmpty();
  }

  /** The floods of three sites meet on 64 kbit/s. */
  @Test
  @OpenBug(id = "B68", failsWith = "the urgent send's wait")
  void anUrgentSendOnTheThinnestSatelliteLink() {
    Mesh dishes = new Mesh(1, MS);
    List<Host> hosts =
        IntStream.range(0, 3)
            .mapToObj(i -> dishes.start(dishes.enrol("n" + i, "ops"), "s" + i).join("ops"))
            .toList();
    Bottleneck dish =
        new Bottleneck(dishes, hosts.subList(0, 2), hosts.subList(2, 3), 8_000).withDelay(300 * MS);
    dish.runFor(20 * SECOND);
    for (int i = 0; i < 20; i++) {
      hosts.forEach(host -> host.send("ops", "x".repeat(4000)));
      dish.runFor(100 * MS);
    }

    Send call = new Send(-1, 1, new Payload(new byte[20], false), 30_000, 0, Priority.URGENT, "");
    hosts.getLast().engine().send(dishes.nowUs(), "ops", call);
    dish.runFor(6 * SECOND);

    assertThat(hosts.getLast().all(Event.Outcome.class).stream().anyMatch(each -> each.token() < 0))
        .as("the urgent send's wait is over after 6 s")
        .isTrue();
  }

  private long urgentWaitUs(int floodSeconds) {
    link.withDelay(300 * MS);
    String group = join(hq, hq).getFirst();
    link.setRateBack(31_000);
    for (int i = 0; i < 10 * floodSeconds; i++) {
      send(hq, group, Priority.NORMAL, 4000);
      send(valley, group, Priority.NORMAL, 4000);
      link.runFor(100 * MS);
    }
    return waitUs(valley, group, Priority.URGENT, 20);
  }

  /** Two groups that have those roots. */
  private List<String> join(Host oneRoot, Host otherRoot) {
    List<String> groups = List.of(rootedAt(oneRoot, "a"), rootedAt(otherRoot, "b"));
    groups.forEach(hq::join);
    groups.forEach(valley::join);
    link.runFor(20 * SECOND);
    valley.forgetEvents();
    return groups;
  }

  private String rootedAt(Host root, String prefix) {
    Host other = root == hq ? valley : hq;
    return IntStream.range(0, 100)
        .mapToObj(i -> prefix + i)
        .filter(group -> Rank.of(group, root.contact()) < Rank.of(group, other.contact()))
        .findFirst()
        .orElseThrow();
  }

  /** Until a normal message has its outcome, or half a minute. */
  private long waitUs(Host sender, String group, int bytes) {
    return waitUs(sender, group, Priority.NORMAL, bytes);
  }

  private long waitUs(Host sender, String group, Priority priority, int bytes) {
    long sentUs = mesh.nowUs();
    send(sender, group, priority, bytes);
    while (mesh.nowUs() < sentUs + 30 * SECOND
        && sender.all(Event.Outcome.class).stream().noneMatch(each -> each.token() == token)) {
      link.runFor(50 * MS);
    }
    return mesh.nowUs() - sentUs;
  }

  private void send(Host sender, String group, Priority priority, int bytes) {
    Payload payload = new Payload(new byte[bytes], false);
    sender
        .engine()
        .send(mesh.nowUs(), group, new Send(++token, 1, payload, 120_000, 0, priority, ""));
  }
}
