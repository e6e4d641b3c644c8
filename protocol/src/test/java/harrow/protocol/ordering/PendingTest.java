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
  private final View.Context context = new Family().child.context();
  private final Pending pending = new Pending(context, "");

  PendingTest() {
    context.admission().setMembers(200);
  }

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

  /** Its equal room holds nine of these messages. What it has earned outlasts a view. */
  @Test
  void aSenderOfASixthOfABusyGroupEarnsASixthOfAMebibyteUntilItFallsQuiet() {
    for (int round = 0; round < 200; round++) {
      othersSend(5);
      context.admission().onEntry(4048, true);
    }
    assertThat(fill(Priority.NORMAL)).isBetween(50L, 52L);

    pending.abandonUnordered(false);
    othersSend(1200);
    assertThat(fill(Priority.NORMAL)).isEqualTo(9);
  }

  private void othersSend(int messages) {
    for (int i = 0; i < messages; i++) {
      context.admission().onEntry(4048, false);
    }
  }

  /** Returns how many messages there was room for. */
  private long fill(Priority priority) {
    long counter = 1;
    for (; pending.hasRoom(priority); counter++) {
      pending.add(
          new Outbox.Held(
              new Send(counter, 1, new Payload(new byte[0], false), 0, 0, Priority.NORMAL, ""), 0),
          List.of(new Entry(0, priority, counter, new byte[4000])));
    }
    return counter - 1;
  }
}
