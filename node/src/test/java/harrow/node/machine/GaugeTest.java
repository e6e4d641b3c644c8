package harrow.node.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harrow.crypto.Authority;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Processors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** L14, on a machine of four cores whose files the test writes. */
class GaugeTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final String IDLE = "0 0 0 100 0 0 0 0";

  private final Authority authority = authority(1);
  @TempDir private Path root;
  private long nowNs;
  private long stepNs;

  @BeforeEach
  void boot() throws IOException {
    write("proc/sys/kernel/random/boot_id", "first");
    write("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t0-3");
    write("proc/self/cgroup", "0::/service/node");
    String none = "0 0 0 0 0 0 0 0";
    ticks(none, none, none, none);
  }

  @Test
  void onlyItsOwnCoresCountWithTheirInterruptsAndStolenTime() throws IOException {
    write("proc/self/status", "Cpus_allowed_list:\t0,2-2");
    Gauge gauge = started();
    ticks("10 0 10 20 10 0 20 30", IDLE, "50 0 0 50 0 0 0 0", IDLE);

    Processors read = gauge.read();

    assertThat(read.cores()).isEqualTo(2);
    assertThat(read.busy()).isCloseTo(0.6, within(0.001));
  }

  @Test
  void theTightestQuotaAboveItCountsThoughTheCoresAreIdle() throws IOException {
    write("cgroup/service/node/cpu.max", "max 100000");
    write("cgroup/cpu.max", "300000 100000");
    write("cgroup/service/cpu.max", "50000 100000");
    write("cgroup/service/cpu.stat", "usage_usec 7000000\nuser_usec 1");
    Gauge gauge = started();
    write("cgroup/service/cpu.stat", "usage_usec 7450000\nuser_usec 1");
    ticks("45 0 0 55 0 0 0 0", IDLE, IDLE, IDLE);

    Processors read = gauge.read();

    assertThat(read.cores()).isEqualTo(0.5);
    assertThat(read.busy()).isCloseTo(0.9, within(0.001));
  }

  @Test
  void soDoesAContainersUnderTheFirstVersionOfCgroups() throws IOException {
    write("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/unseen");
    write("cgroup/cpu/cpu.cfs_quota_us", "200000");
    write("cgroup/cpu/cpu.cfs_period_us", "100000");
    write("cgroup/cpuacct/cpuacct.usage", "0");
    Gauge gauge = started();
    write("cgroup/cpuacct/cpuacct.usage", "1500000000");

    Processors read = gauge.read();

    assertThat(read.cores()).isEqualTo(2);
    assertThat(read.busy()).isCloseTo(0.75, within(0.001));
  }

  @Test
  void aSandboxThatCountsNothingIsNotTakenForFull() {
    assertThat(started().read().busy()).isZero();
  }

  @Test
  void aChangeOfItsCoresIsNoticed() throws IOException {
    Gauge gauge = started();
    write("proc/self/status", "Cpus_allowed_list:\t3");
    nowNs += 60 * SECOND_NS;
    gauge.read();

    assertThat(gauge.read().cores()).isOne();
  }

  @Test
  void whatCannotBeReadIsUnknown() throws IOException {
    write("proc/stat", "cpu\ncpu0 many");
    assertThat(started().read()).isEqualTo(Processors.UNKNOWN);

    Files.delete(root.resolve("proc/stat"));
    assertThat(started().read()).isEqualTo(Processors.UNKNOWN);
  }

  @Test
  void aCoreThatTakesTwiceAsLongHasHalfTheSpeed() {
    stepNs = 40_000;
    double quick = started().read().speed();
    stepNs = 80_000;

    assertThat(started().read().speed()).isEqualTo(quick / 2);
  }

  @Test
  void nodesOfOneFleetThatShareCoresHaveOneId() throws IOException {
    int id = started().read().id();
    assertThat(started().read().id()).isEqualTo(id).isNotZero();
    assertThat(gaugeOf(authority(2)).read().id()).isNotEqualTo(id);

    write("proc/sys/kernel/random/boot_id", "a clone's");
    int clones = started().read().id();
    write("proc/self/status", "Cpus_allowed_list:\t1");
    assertThat(clones).isNotIn(id, started().read().id());
  }

  @Test
  void thisMachineCanBeRead() {
    Processors read = new Gauge(authority).read();

    assertThat(read.id()).isNotZero();
    assertThat(read.cores())
        .isPositive()
        .isLessThanOrEqualTo(Runtime.getRuntime().availableProcessors());
  }

  /** Its next reading covers a second. */
  private Gauge started() {
    Gauge gauge = gaugeOf(authority);
    gauge.read();
    nowNs += SECOND_NS;
    return gauge;
  }

  private Gauge gaugeOf(Authority fleet) {
    return new Gauge(root.resolve("proc"), root.resolve("cgroup"), fleet, () -> nowNs += stepNs);
  }

  private static Authority authority(long seed) {
    return CertificateAuthority.create(Entropy.seeded(seed)).authority();
  }

  private void ticks(String... cores) throws IOException {
    StringBuilder stat = new StringBuilder("cpu  9 9 9 9 9 9 9 9 0 0\n");
    for (int core = 0; core < cores.length; core++) {
      stat.append("cpu").append(core).append(' ').append(cores[core]).append(" 0 0\n");
    }
    write("proc/stat", stat + "intr 1 2 3");
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text + "\n");
  }
}
