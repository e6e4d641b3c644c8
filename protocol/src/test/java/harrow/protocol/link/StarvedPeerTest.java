package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.network.Network;
import harrow.protocol.station.Level;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

/** L20: what a path makes of a peer that says it is starved. */
class StarvedPeerTest {
  private final Path path = new Path(new Uplink(0));
  private long nowUs = 10 * SECOND;

  @Test
  void itIsSentFourPacketsOfMessagesAtATimeUntilItRecovers() {
    echo(1, MS, Level.OVERRUN);
    assertThat(path.messageWindow()).isEqualTo(6 << 10);

    echo(1, MS, Level.FULL);
    assertThat(path.messageWindow()).isEqualTo(path.window.bytes());
  }

  @Test
  void oneThatHasJustStartedEarnsMoreOnlyByPromptAnswers() {
    StarvedWindow window = new StarvedWindow();
    int first = window.bytes(Level.OVERRUN);
    window.onHeader(nowUs, Level.OVERRUN);

    window.onReceipt(nowUs, Level.OVERRUN, first, first, 700 * MS);
    assertThat(window.bytes(Level.OVERRUN)).isEqualTo(first);

    window.onReceipt(nowUs, Level.OVERRUN, first, first, 300 * MS);
    assertThat(window.bytes(Level.OVERRUN)).isEqualTo(2 * first);
  }

  @Test
  void itsSteadyDelayDoesNotPutItInAnotherSite() {
    echo(5, MS, Level.IDLE);
    echo(20, 200 * MS, Level.OVERRUN);
    assertThat(path.isFar()).isFalse();

    echo(20, 200 * MS, Level.IDLE);
    assertThat(path.isFar()).isTrue();
  }

  @Test
  void aNodeSaysThatItIsStarvedFromWithinALongCycle() {
    Pair pair = new Pair(1, Network.Weather.calm(MS));
    long sent = pair.ann.count(Counter.PACKETS_SENT);

    for (; pair.ann.lagUs < 400 * MS; pair.ann.lagUs += MS) {
      pair.ann.links.receive(Address.v4(9, 7400), new byte[1], 1);
    }
    assertThat(pair.ann.count(Counter.PACKETS_SENT)).isEqualTo(sent + 1);

    pair.network.run(2 * MS);
    assertThat(pair.bob.links.find("ann").peerLevel()).isEqualTo(Level.OVERRUN);
  }

  private void echo(int times, long oneWayUs, Level level) {
    for (int i = 0; i < times; i++) {
      int echo = Header.stampAt(nowUs);
      int stamp = Header.stampAt(nowUs + oneWayUs);
      Header.Means means = new Header.Means(level, 0, 0, 0);
      Writer out = new Writer(64);
      new Header(false, false, 0, stamp, echo, 0, 0, 0, 0, Header.NONE, means, null).write(out);
      nowUs += 2 * oneWayUs;
      path.onHeader(nowUs, Header.read(new Reader(out.toBytes())), false, LONG_AGO, 0);
    }
  }
}
