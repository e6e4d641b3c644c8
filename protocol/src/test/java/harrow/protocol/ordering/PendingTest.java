package harrow.protocol.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B167: what waits to be numbered holds back no higher priority. */
class PendingTest {
  private final Pending pending = new Pending(new Family().child.context(), "", new Log(0), 200);

  @Test
  void starvedBulkLeavesRoomForTheOthers() {
    fill(Priority.BULK);

    assertThat(pending.hasRoom(Priority.NORMAL)).isTrue();
  }

  @Test
  void aFloodOfNormalLeavesRoomOnlyForUrgent() {
    fill(Priority.NORMAL);

    assertThat(pending.hasRoom(Priority.BULK)).isFalse();
    assertThat(pending.hasRoom(Priority.URGENT)).isTrue();
  }

  private void fill(Priority priority) {
    for (long counter = 1; pending.hasRoom(priority); counter++) {
      pending.add(
          new Send(counter, 1, new Payload(new byte[0], false), 0, 0, Priority.NORMAL, ""),
          List.of(new Entry(0, priority, counter, new byte[4000])));
    }
  }
}
