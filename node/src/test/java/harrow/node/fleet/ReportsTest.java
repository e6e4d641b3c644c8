package harrow.node.fleet;

import static harrow.node.fleet.Region.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.fleet.Region.Device;
import harrow.node.store.InlineStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportsTest {
  @AutoClose private Region region;
  private Device hq;
  private Device ana;
  private Device ben;

  @BeforeEach
  void start(@TempDir Path dir) {
    region = new Region(dir, 1);
    hq = region.add("hq", "hq", "fleet.*");
    ana = region.add("ana", "valley");
    ben = region.add("ben", "valley");
    hq.coordinates = true;
    region.start();
    region.run(MINUTE);
    ana.originated.clear();
  }

  @Test
  void aChangeThatLastsIsReportedWithin20Seconds() {
    ana.troubles = List.of("the firewall is shut");
    ben.kill();
    region.run(25 * SECOND);

    assertThat(ana.originated).isNotEmpty();
    Report report = reportOf(ana);
    assertThat(report.misses()).containsExactly("ben");
    assertThat(report.groups()).containsExactly(new Report.Group("ops", 1, ""));
    assertThat(report.troubles()).containsExactly("the firewall is shut");
  }

  @Test
  void aDeviceThatReturnsIsNoLongerReportedAsMissing() {
    ben.kill();
    region.run(25 * SECOND);
    assertThat(reportOf(ana).missing()).isOne();

    ben.start();
    region.run(25 * SECOND);

    assertThat(List.of(reportOf(ana), reportOf(ben), reportOf(hq)))
        .allMatch(it -> it.missing() == 0 && it.groups().getFirst().isWell());
  }

  @Test
  void aSplitThatHealsInTimeCostsNoReport() {
    region.cutOff.add("valley");
    region.run(7 * SECOND);
    region.cutOff.clear();
    region.run(MINUTE);

    assertThat(ana.originated).isEmpty();
  }

  @Test
  void norDoesAnyTroubleThatOnlyOneLookSees() {
    ana.troubles = List.of("a full buffer");
    region.run(10 * SECOND);
    ana.troubles = List.of();
    region.run(MINUTE);

    assertThat(ana.originated).isEmpty();
  }

  @Test
  void aDeviceThatKeepsChangingReportsEveryTwoMinutesAndItsLastStateComes() {
    for (int i = 0; i < 120; i++) {
      ana.troubles = List.of("trouble " + i);
      region.run(10 * SECOND);
    }
    assertThat(ana.originated).hasSizeBetween(10, 16);

    region.run(2 * MINUTE);

    assertThat(reportOf(ana).troubles()).containsExactly("trouble 119");
  }

  @Test
  void aCoordinatorHasTheReportsOfASiteThatWasCutOffBeforeAnybodyLooked() {
    region.cutOff.add("valley");

    assertThat(reportOf(ana).site()).isEqualTo("valley");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportThatCannotBeReplacedIsNoLongerThatOfTheRunInTheView(boolean hangs) {
    String reported = reportOf(ana).incarnation();
    ana.store.hangs = hangs;
    ana.store.fault = hangs ? InlineStore.Fault.NONE : InlineStore.Fault.FULL;
    ana.troubles = List.of("the disk is bad");

    region.run((hangs ? 110 : 35) * SECOND);

    var fleet =
        ben.switchboard().protocol().status(region.nowUs).groups().stream()
            .filter(it -> it.group().equals(ana.fleet()))
            .findAny()
            .orElseThrow();
    assertThat(fleet.members().toString()).contains("ana/").doesNotContain(reported);
    assertThat(reportOf(ana).incarnation()).isEqualTo(reported);

    ana.store.hangs = false;
    ana.store.fault = InlineStore.Fault.NONE;
    region.run(3 * MINUTE);
    assertThat(reportOf(ana).troubles()).containsExactly("the disk is bad");
  }

  private Report reportOf(Device device) {
    return Report.parse(hq.boardOf(device).reportOf(device.name).orElseThrow().text())
        .orElseThrow();
  }
}
