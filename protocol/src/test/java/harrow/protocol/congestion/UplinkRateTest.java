package harrow.protocol.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UplinkRateTest {
  private final UplinkController controller = new UplinkController();

  @Test
  void anUplinkIsUnknownUntilItHasCarriedMoreThanTheThinnest() {
    carry(0, 4_000);
    assertThat(controller.uplinkRate().isKnown()).isFalse();
    carry(10, 400_000);
    assertThat(controller.uplinkRate())
        .isEqualTo(new UplinkRate(400_000, UplinkRate.Source.MEASURED));
  }

  @Test
  void aDeclaredRateStandsUntilItIsPlainlyWrong() {
    controller.expect(UplinkRate.declared(250_000));
    carry(0, 400_000);
    assertThat(controller.uplinkRate()).isEqualTo(UplinkRate.declared(250_000));
    carry(10, 600_000);
    assertThat(controller.uplinkRate())
        .isEqualTo(new UplinkRate(600_000, UplinkRate.Source.MEASURED));
  }

  private void carry(int second, int bytes) {
    for (int ms = 0; ms < 1000; ms++) {
      long nowUs = (1000L * second + ms) * 1000;
      controller.onDelivered(nowUs, bytes / 1000);
      controller.update(nowUs);
    }
  }
}
