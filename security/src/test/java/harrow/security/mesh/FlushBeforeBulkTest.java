package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.testing.OpenBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B193: the flushes of ten groups share a link of 256 kbit/s with each other's floods of bulk. */
class FlushBeforeBulkTest {
  private static final Payload PART = new Payload(new byte[30_000], false);
  private static final Payload SMALL_PART = new Payload(new byte[2000], false);

  private final List<String> groups = IntStream.range(0, 10).mapToObj(i -> "g" + i).toList();
  private Mesh mesh;
  private List<Host> hosts;
  private Bottleneck link;
  private int seed = 1;
  private Priority priority = Priority.BULK;
  private long token;

  @Test
  void aCrashIsSettledInTime() {
    crashUnderFloods(10 * SECOND);
  }

  @Test
  @OpenBug(id = "B193", failsWith = "groups without a key")
  void soItIsUnderNormalFloods() {
    for (int seconds = 10; seconds < 18; seconds++) {
      FlushBeforeBulkTest run = new FlushBeforeBulkTest();
      run.priority = Priority.NORMAL;
      run.crashUnderFloods(seconds * SECOND);
    }
  }

  /** About one key in five is late. */
  @Test
  @OpenBug(id = "B193", failsWith = "groups without a key")
  void soItIsAfterANormalBurstInEachGroup() {
    assertThat(IntStream.rangeClosed(1, 10).map(this::lateAfterNormalBursts).sum())
        .as("groups without a key")
        .isZero();
  }

  /** While each group had a lead of its own, none of 40 seeds was. */
  @Test
  void butUnderSomeSeedsEveryKeyIsInTime() {
    assertThat(IntStream.rangeClosed(1, 20).anyMatch(each -> lateAfterNormalBursts(each) == 0))
        .isTrue();
  }

  private int lateAfterNormalBursts(int newSeed) {
    seed = newSeed;
    priority = Priority.NORMAL;
    form();
    crashAfterBursts();
    return withoutAKey().size();
  }

  @Test
  void andAfterBulkInEachThatOnceHadTheLinkToItself() {
    form();
    for (String group : groups) {
      burst(List.of(group));
      burst(List.of(group));
      link.runFor(4 * SECOND);
    }
    link.runFor(11 * SECOND);
    crashAfterBursts();
    expectKeys();
  }

  private void form() {
    mesh = new Mesh(seed, MS);
    hosts =
        IntStream.range(0, 4).mapToObj(i -> mesh.start(mesh.enrol("n" + i, "*"), "s" + i)).toList();
    link =
        new Bottleneck(mesh, hosts.subList(0, 3), hosts.subList(3, 4), 32_000).withDelay(40 * MS);

    hosts.forEach(host -> groups.forEach(host::join));
    link.runFor(20 * SECOND);
  }

  private void crashAfterBursts() {
    burst(groups);
    link.runFor(500 * MS);

    hosts.getFirst().freeze(true);
    link.runFor(5 * SECOND);
  }

  private void burst(List<String> into) {
    for (int i = 0; i < 15; i++) {
      for (String group : into) {
        Send send = new Send(++token, 1, SMALL_PART, 60_000, 0, priority, "");
        hosts.get(1).engine().send(mesh.nowUs(), group, send);
      }
    }
  }

  private void crashUnderFloods(long floodUs) {
    form();
    flood(floodUs);

    hosts.getFirst().freeze(true);
    flood(5500 * MS);

    expectKeys();
  }

  private void expectKeys() {
    assertThat(withoutAKey()).as("groups without a key").isEmpty();
  }

  private List<String> withoutAKey() {
    return groups.stream().filter(group -> !Mesh.shareView(group, hosts.subList(1, 4))).toList();
  }

  private void flood(long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; link.runFor(500 * MS)) {
      for (String group : groups) {
        Send send = new Send(++token, 1, PART, 1000, 0, priority, "");
        hosts.get(1).engine().send(mesh.nowUs(), group, send);
      }
    }
  }
}
