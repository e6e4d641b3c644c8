package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetTest {
  private static final int RATE = 100_000;
  private static final int PACKET_BYTES = 500;

  private final Budget budget = new Budget();

  @Test
  void withoutCongestionEverythingIsAllowed() {
    budget.refill(0);
    budget.spend(10_000_000);

    assertThat(budget.allows()).isTrue();
    assertThat(budget.room()).isEqualTo(Long.MAX_VALUE);
    assertThat(budget.gapUs(100)).isZero();
  }

  @Test
  void afterCongestionItKeepsToTheControllersRate() {
    limit();
    long sent = 0;
    for (long nowUs = 0; nowUs < SECOND; nowUs += MS) {
      sent += sendAllThatIsAllowed(nowUs);
    }

    assertThat((double) sent).isCloseTo(budget.controller.rate(), withinPercentage(5));
  }

  @Test
  void idlenessSavesUpNoBurstThatWouldLookLikeAQueue() {
    limit();

    long burstUs = sendAllThatIsAllowed(10 * SECOND) * SECOND / RATE;
    assertThat(burstUs).isPositive().isLessThan(UplinkController.queueLimitUs(RATE));
  }

  @Test
  void aRefusalSaysWhenAnOverdraftWillHaveBeenPaid() {
    limit();
    budget.spend(RATE / 20);
    long untilUs = budget.onRefused(0);

    budget.refill(untilUs - MS);
    assertThat(budget.allows()).isFalse();
    budget.refill(untilUs);
    assertThat(budget.allows()).isTrue();
  }

  @Test
  void aHugeOverdraftIsSoonForgiven() {
    limit();
    budget.spend(60 * RATE);
    for (long nowUs = 0; nowUs < 3 * SECOND; nowUs += 10 * MS) {
      budget.refill(nowUs);
    }

    assertThat(budget.allows()).isTrue();
    assertThat(budget.hasSpare()).isTrue();
  }

  @Test
  void whatIsOptionalIsLeftOutBeforeAnythingMustWait() {
    limit();
    assertThat(budget.hasSpare()).isTrue();

    long gapUs = PACKET_BYTES * SECOND / (RATE * 3 / 4);
    for (long nowUs = 0; nowUs < SECOND; nowUs += gapUs) {
      budget.refill(nowUs);
      assertThat(budget.allows()).isTrue();
      budget.spend(PACKET_BYTES);
    }
    assertThat(budget.hasSpare()).isFalse();
  }

  @Test
  void anUnknownUplinkIsTrustedWithASmallBurstOfWhatIsOptional() {
    budget.refill(0);
    budget.spend(4 * PACKET_BYTES);
    assertThat(budget.hasSpare()).isTrue();

    budget.spend(100 * PACKET_BYTES);
    assertThat(budget.hasSpare()).isFalse();
  }

  @Test
  void whatIsQueuedTakesUpRoomAndOneWhoWillBeAwayGetsMore() {
    limit();
    long room = budget.room();
    assertThat(room).isBetween((long) PACKET_BYTES, RATE / 4L);

    budget.addQueued((int) room);
    assertThat(budget.room()).isNotPositive();
    assertThat(budget.room(SECOND)).isPositive();
    assertThat(budget.backlogUs()).isPositive();

    budget.setQueued(0);
    assertThat(budget.room()).isEqualTo(room);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1000})
  void bareHeadersAndProbesLeaveRoomHoweverManyLinksThereAre(int links) {
    limit();
    long bytes = (long) links * Budget.HEADER_BYTES;

    assertThat(bytes * SECOND / budget.gapUs(links)).isLessThan(RATE / 3);
    assertThat(bytes * SECOND / budget.probeGapUs(links)).isLessThan(RATE * 2 / 3);
  }

  /** A neighbour has just found the uplink congested. */
  private void limit() {
    budget.refill(-SECOND);
    budget.controller.adopt(0, RATE, 0);
    budget.refill(0);
  }

  private long sendAllThatIsAllowed(long nowUs) {
    budget.refill(nowUs);
    long sent = 0;
    for (; budget.allows() && sent < 100 * RATE; sent += PACKET_BYTES) {
      budget.spend(PACKET_BYTES);
    }
    return sent;
  }
}
