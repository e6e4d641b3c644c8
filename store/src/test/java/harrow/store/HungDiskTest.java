package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** B2101. Each word of the hang makes Bo part, and his lane is then made afresh. */
class HungDiskTest implements Replicas.Outputs {
  private final HungDisk disk = new HungDisk("ops", this);
  private final List<Long> toldUs = new ArrayList<>();
  private long nowUs = SECOND;

  @Test
  void aNeighbourThatKeepsPartingIsToldLessAndLessOften() {
    partFor(60 * SECOND);
    assertThat(toldUs).hasSizeBetween(6, 20);
    assertThat(toldUs.get(1) - toldUs.getFirst()).isEqualTo(MS);
  }

  @Test
  void butThoseOfANewViewAreToldAtOnce() {
    partFor(60 * SECOND);
    report(2);
    var _ = disk.advance(nowUs, true);
    assertThat(toldUs).endsWith(nowUs);
  }

  private void partFor(long durationUs) {
    report(1);
    for (long endUs = nowUs + durationUs; nowUs < endUs; nowUs += MS) {
      var _ = disk.advance(nowUs, true);
      if (toldUs.getLast() == nowUs) {
        report(1);
      }
    }
  }

  private void report(long view) {
    disk.onView(new Bulk.View(view, List.of("ana", "bo")));
    disk.onNeighbours(List.of(new Neighbour(nowUs, "bo", Neighbour.Way.NEAR)));
  }

  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
    toldUs.add(nowUs);
  }

  @Override
  public void detour(String group, Set<String> members) {}

  @Override
  public void changed(String group) {}

  @Override
  public void hasClocks(String group, long membership) {}
}
