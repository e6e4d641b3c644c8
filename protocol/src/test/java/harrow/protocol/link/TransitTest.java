package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two cold nodes, which read each packet late and send each one late. */
class TransitTest {
  private static final long SLOW_US = 15 * MS;

  private final Path ann = new Path(new Uplink(0));
  private final Path bob = new Path(new Uplink(0));
  private long nowUs = 10 * SECOND;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findThatTheyAreNear(boolean paused) {
    talk(MS, paused);

    assertThat(ann.isFar()).isFalse();
    assertThat(bob.isFar()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotAcrossTenMilliseconds(boolean paused) {
    talk(5 * MS, paused);

    assertThat(ann.isFar()).isTrue();
    assertThat(bob.isFar()).isTrue();
  }

  @Test
  void andStillAllowForTheirDelaysInTimeouts() {
    talk(MS, false);

    assertThat(ann.estimator().longRttUs()).isGreaterThanOrEqualTo(4 * SLOW_US);
  }

  private void talk(long oneWayUs, boolean paused) {
    for (int i = 0; i < 5; i++) {
      pass(ann, bob, oneWayUs, paused);
      pass(bob, ann, oneWayUs, paused);
    }
  }

  private void pass(Path from, Path to, long oneWayUs, boolean paused) {
    int dwellMs = from.onLeaving(nowUs, SLOW_US);
    int stamp = Header.stampAt(nowUs);
    int echo = from.stampToEcho(nowUs);
    int held = echo == Header.NONE ? 0 : from.held(nowUs);
    Writer out = new Writer(Header.MAX_BARE_BYTES);
    new Header(
            true,
            false,
            0,
            stamp,
            echo,
            held,
            dwellMs,
            0,
            0,
            Header.NONE,
            Header.Means.UNKNOWN,
            null)
        .write(out);
    nowUs += SLOW_US + oneWayUs + SLOW_US;
    to.onHeader(
        nowUs, Header.read(new Reader(out.toBytes())), false, paused ? nowUs : LONG_AGO, SLOW_US);
  }
}
