package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import harrow.protocol.station.Promised;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller in a closed loop with a {@link Bottleneck}. Rates are in bytes a second. */
class UplinkControllerTest {
  private static final double RATE = 125_000;
  private static final long DEEP_US = Promised.DEEPEST_QUEUE_US;
  private static final long SETTLING_US = 20 * SECOND;
  private static final long MINUTE_US = 60 * SECOND;

  private final Bottleneck uplink = new Bottleneck(RATE, 100 * MS, DEEP_US);

  @ParameterizedTest
  @CsvSource({"8000, 120", "32000, 600", "125000, 100", "125000, 600", "1250000, 20"})
  void offeredFourTimesWhatFitsItFillsTheUplinkAndNotItsQueue(double rate, long roundTripMs) {
    Bottleneck deep = new Bottleneck(rate, roundTripMs * MS, DEEP_US);
    UplinkController controller = deep.add(4 * rate).budget.controller;
    deep.run(SETTLING_US);

    Bottleneck.Usage usage = deep.run(MINUTE_US);
    assertThat(controller.capacity()).isCloseTo(rate, withinPercentage(25));
    assertThat(usage.used()).isGreaterThan(0.8);
    assertThat(usage.meanQueueUs()).isLessThan(DEEP_US / 8);
    assertThat(usage.dropped()).isZero();
  }

  @Test
  void aQueueTooShallowToShowDelayIsFoundByItsLosses() {
    Bottleneck shallow = new Bottleneck(RATE, 100 * MS, 50 * MS);
    shallow.add(4 * RATE);
    shallow.run(SETTLING_US);

    Bottleneck.Usage usage = shallow.run(MINUTE_US);
    assertThat(usage.used()).isGreaterThan(0.8);
    assertThat(usage.dropped()).isLessThan(0.15);
  }

  @Test
  void andWhileTheLimitIsPressedLessLossWillDo() {
    UplinkController controller = justCongested();
    controller.onSaturated(SECOND);

    for (int i = 0; i < 100; i++) {
      controller.onLoss(SECOND + i * MS, SECOND, 0.1);
    }

    assertThat(controller.congestedUs()).isGreaterThan(SECOND);
  }

  @Test
  void aPauseDoesNotRaiseTheRateAboveALimit() {
    UplinkController controller = justCongested();

    for (long nowUs = 0; nowUs < 20 * SECOND; nowUs += 100 * MS) {
      controller.update(nowUs);
    }

    assertThat(controller.rate()).isLessThan(RATE);
  }

  @Test
  void norDoesABurstThatAQueueSwallows() {
    UplinkController controller = justCongested();

    controller.onDelivered(SECOND, (int) RATE / 2);
    controller.update(2 * SECOND);

    assertThat(controller.capacity()).isEqualTo(RATE);
  }

  /** B850: a radio of 9,600 bit/s is far thinner than an uplink is presumed to be. */
  @Test
  void aQueueOfSecondsSoonRefutesThePresumedCapacity() {
    UplinkController controller = new UplinkController();

    for (long nowUs = 0; nowUs < 15 * SECOND; nowUs += 100 * MS) {
      controller.update(nowUs);
      controller.onQueue(nowUs, nowUs - 4 * SECOND, 4 * SECOND);
    }

    assertThat(controller.capacity()).isLessThanOrEqualTo(1200);
  }

  private static UplinkController justCongested() {
    UplinkController controller = new UplinkController();
    controller.update(0);
    controller.adopt(0, RATE, 0);
    for (int i = 0; i < 5; i++) {
      controller.onQueue(0, 0, 200 * MS);
    }
    return controller;
  }

  @Test
  void aRadiosLossSetsNoLimit() {
    uplink.randomLoss = Promised.WORST_LOSS;
    UplinkController controller = uplink.add(RATE / 2).budget.controller;
    uplink.run(5 * MINUTE_US);

    assertThat(controller.congestedUs()).isEqualTo(LONG_AGO);
    assertThat(controller.isLimited()).isFalse();
  }

  @Test
  void aRadiosLossDoesNotLowerALimit() {
    uplink.randomLoss = Promised.WORST_LOSS;
    uplink.add(4 * RATE);
    uplink.run(SETTLING_US);

    assertThat(uplink.run(MINUTE_US).used()).isGreaterThan(0.8);
  }

  @Test
  void itFollowsACapacityThatRises() {
    uplink.add(16 * RATE);
    uplink.run(MINUTE_US);
    uplink.capacity = 8 * RATE;
    uplink.run(SETTLING_US);

    assertThat(uplink.run(10 * SECOND).used()).isGreaterThan(0.8);
  }

  @Test
  void aNodeThatComesLateGetsItsShare() {
    Bottleneck.Node first = uplink.add(2 * RATE);
    uplink.run(SETTLING_US);
    Bottleneck.Node second = uplink.add(2 * RATE);
    second.budget.controller.adopt(
        SETTLING_US, first.budget.controller.capacity(), first.budget.controller.congestedUs());
    uplink.run(SETTLING_US);

    Bottleneck.Usage usage = uplink.run(MINUTE_US);
    assertThat(second.carried).isBetween(first.carried / 2, first.carried * 2);
    assertThat(usage.used()).isGreaterThan(0.8);
    assertThat(usage.meanQueueUs()).isLessThan(DEEP_US / 8);
  }

  @Test
  void aLimitIsForgottenAfterMinutesWithoutCongestion() {
    Bottleneck.Node node = uplink.add(2 * RATE);
    uplink.run(SETTLING_US);
    node.demand = RATE / 10;

    uplink.run(SETTLING_US);
    assertThat(node.budget.controller.isLimited()).isTrue();
    assertThat(node.budget.knownRate()).isLessThan(RATE);
    uplink.run(5 * MINUTE_US);
    assertThat(node.budget.controller.isLimited()).isFalse();
  }

  @Test
  void oneSlowPeerAmongSeveralIsNotTheUplink() {
    UplinkController controller = new UplinkController();
    for (int report = 0; report < 100; report++) {
      controller.onQueue(report * 30 * MS, report * 30 * MS, report % 3 == 0 ? DEEP_US : 0);
    }

    assertThat(controller.isLimited()).isFalse();
  }

  @Test
  void whatWasSentBeforeADecreaseCausesNoOther() {
    UplinkController controller = new UplinkController();
    for (int report = 0; report < 100 && !controller.isLimited(); report++) {
      controller.onQueue(DEEP_US, 0, DEEP_US);
    }
    assertThat(controller.isLimited()).isTrue();
    double rate = controller.rate();
    for (int report = 0; report < 100; report++) {
      controller.onQueue(DEEP_US + report * MS, report * MS, DEEP_US);
      controller.onLoss(DEEP_US + report * MS, report * MS, 1);
    }

    assertThat(controller.rate()).isEqualTo(rate);
  }
}
