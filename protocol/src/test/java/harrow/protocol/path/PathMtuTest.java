package harrow.protocol.path;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Protocol;
import harrow.protocol.station.Promised;
import org.junit.jupiter.api.Test;

class PathMtuTest {
  private static final int ETHERNET = Protocol.MAX_DATAGRAM_BYTES;
  private static final int TUNNEL = 1300;
  private static final int LEAST = Promised.LEAST_DATAGRAM_BYTES;
  private static final long TIMEOUT_US = 300 * MS;
  private static final int HEADER_BYTES = 64;

  private final PathMtu mtu = new PathMtu();
  private long nowUs;

  @Test
  void itStartsSmallAndOneProbeFindsEthernet() {
    assertThat(mtu.bytes()).isEqualTo(LEAST);

    assertThat(sendFor(60 * SECOND, ETHERNET)).isOne();
    assertThat(mtu.bytes()).isEqualTo(ETHERNET);
  }

  @Test
  void aTunnelGetsASizeBetween() {
    sendFor(60 * SECOND, TUNNEL);

    assertThat(mtu.bytes()).isStrictlyBetween(LEAST, TUNNEL);
  }

  @Test
  void noProbeIsSentUntilSmallPacketsHaveWastedWhatItCosts() {
    mtu.onWaste(ETHERNET - 1);
    assertThat(mtu.probeBytes(0, TIMEOUT_US)).isZero();
    mtu.onWaste(1);
    assertThat(mtu.probeBytes(0, TIMEOUT_US)).isEqualTo(ETHERNET);

    mtu.onProbeSent(0);
    assertThat(mtu.probeBytes(SECOND, TIMEOUT_US)).isZero();
  }

  @Test
  void aLostProbeIsRepeatedOnceItHasTimedOut() {
    mtu.onProbeSent(0);
    mtu.onWaste(ETHERNET);

    assertThat(mtu.probeBytes(TIMEOUT_US / 2, TIMEOUT_US)).isZero();
    assertThat(mtu.probeBytes(2 * TIMEOUT_US, TIMEOUT_US)).isEqualTo(ETHERNET);
  }

  @Test
  void aNarrowPathIsLeftAloneAndTriedAgainMuchLater() {
    sendFor(60 * SECOND, LEAST);
    assertThat(sendFor(60 * SECOND, LEAST)).isZero();
    assertThat(mtu.bytes()).isEqualTo(LEAST);

    sendFor(3600 * SECOND, ETHERNET);
    assertThat(mtu.bytes()).isEqualTo(ETHERNET);
  }

  @Test
  void itFallsBackWhenOnlySmallPacketsArriveAndSearchesAgain() {
    sendFor(60 * SECOND, ETHERNET);
    for (int lost = 0; lost < 5; lost++) {
      mtu.onLargePackets(false);
    }
    assertThat(mtu.bytes()).isEqualTo(LEAST);

    sendFor(60 * SECOND, TUNNEL);
    assertThat(mtu.bytes()).isStrictlyBetween(LEAST, TUNNEL);
  }

  @Test
  void scatteredLossOfLargePacketsChangesNothing() {
    sendFor(60 * SECOND, ETHERNET);
    for (int packet = 0; packet < 100; packet++) {
      mtu.onLargePackets(packet % 2 == 0);
    }

    assertThat(mtu.bytes()).isEqualTo(ETHERNET);
  }

  @Test
  void aPeerCannotConfirmASizeThatNoDatagramMayHave() {
    mtu.onConfirmed(1);
    assertThat(mtu.bytes()).isEqualTo(LEAST);
    mtu.onConfirmed(60_000);
    assertThat(mtu.bytes()).isEqualTo(ETHERNET);
  }

  /** Keeps a path busy that carries datagrams up to that size. Returns how many probes it took. */
  private int sendFor(long forUs, int carriedBytes) {
    int probes = 0;
    for (long endUs = nowUs + forUs; nowUs < endUs; nowUs += 50 * MS) {
      mtu.onWaste(HEADER_BYTES);
      int size = mtu.probeBytes(nowUs, TIMEOUT_US);
      if (size > 0) {
        probes++;
        mtu.onProbeSent(nowUs);
        if (size <= carriedBytes) {
          mtu.onConfirmed(size);
        }
      }
    }
    return probes;
  }
}
