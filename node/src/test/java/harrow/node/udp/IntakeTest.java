package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntakeTest {
  private final List<Long> arrivalsUs = new ArrayList<>();
  private final List<Long> waitsUs = new ArrayList<>();
  private final Protocol protocol =
      (Protocol)
          Proxy.newProxyInstance(
              Protocol.class.getClassLoader(),
              new Class<?>[] {Protocol.class},
              (_, method, arguments) -> {
                if (method.getName().equals("receive")) {
                  arrivalsUs.add((Long) arguments[0]);
                } else {
                  waitsUs.add((Long) arguments[1]);
                }
                return null;
              });

  private long clockUs = 1_000_000;
  private final Intake intake = new Intake(protocol, () -> clockUs, Rest.NONE, 500_000, clockUs);

  @Test
  void aDatagramThatCameWhileOthersWereReadIsNotBackdated() {
    take(0);
    clockUs = 1_090_000;
    take(-70_000);

    assertThat(arrivalsUs).containsExactly(1_000_000L, 1_070_000L);
    assertThat(intake.latestUs()).isEqualTo(1_070_000);
  }

  @Test
  void norIsOneThatCameBetweenWakingAndReading() {
    clockUs = 1_090_000;
    take(0);

    assertThat(arrivalsUs).containsExactly(1_090_000L);
  }

  @Test
  void theProtocolIsToldHowLongADatagramWaited() {
    take(200_000);

    assertThat(waitsUs).containsExactly(200_000L);
  }

  @Test
  void settingTheWallClockMakesNeitherAWaitNorAFutureArrival() {
    take(3_600_000_000L);
    assertThat(waitsUs).isEmpty();
    take(-3_600_000_000L);

    assertThat(arrivalsUs).containsExactly(1_000_000L, 1_000_000L);
  }

  private void take(long ageUs) {
    intake.take(Address.v4(1, 7400), new byte[1], 1, ageUs);
  }
}
