package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.network.Endpoint;
import harrow.protocol.network.Network;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** L21: messages take all the room that a link has, and background traffic waits behind them. */
class BackgroundGateTest {
  private static final int FRAME_BYTES = 1000;
  private static final int SECONDS = 60;

  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private Network network;
  private Flooder ann;
  private Flooder bob;

  private final class Flooder extends Endpoint {
    Background kind;
    boolean isFlushing;
    int messages;
    int others;

    Flooder(Contact me, Contact peer) {
      super(
          network, authority.issue(me.name(), List.of("*"), entropy), me, peer, entropy.nextLong());
    }

    @Override
    protected void poll(Link link) {
      if (kind == null) {
        return;
      }
      if (isFlushing) {
        station.flushPause.renew(station.nowUs());
      }
      while (link.room() > 0) {
        link.send(frame(1), Urgency.MESSAGES);
      }
      link.claimRoom();
      while (link.hasRoomFor(kind)) {
        link.send(frame(2), Urgency.BULK);
        link.onSent(kind, FRAME_BYTES);
      }
      station.agenda.wakeAt(station.nowUs() + 10 * MS);
    }

    @Override
    public void onFrame(Link from, Reader frame) {
      int type = frame.u8();
      messages += type == 1 ? 1 : 0;
      others += type == 2 ? 1 : 0;
    }

    @Override
    public byte[] preamble(Link to) {
      return new byte[] {3};
    }
  }

  private static byte[] frame(int type) {
    byte[] frame = new byte[FRAME_BYTES];
    frame[0] = (byte) type;
    return frame;
  }

  @ParameterizedTest
  @CsvSource({
    "STORE, 8000, 10",
    "STORE, 64000, 10",
    "REGISTER, 8000, 10",
    "REGISTER, 64000, 10",
    "CREDENTIALS, 8000, 35"
  })
  void eachKindAdvancesOnAFullUplinkAndTakesLittle(Background kind, int rate, int mostPercent) {
    flood(kind, 100 * MS, rate);
    network.run(SECONDS * SECOND);

    assertThat(bob.others).isGreaterThan(SECONDS * rate / FRAME_BYTES / 64);
    assertThat(100 * bob.others / (bob.messages + bob.others)).isLessThan(mostPercent);
  }

  @Test
  void andOnAFullLocalLink() {
    flood(Background.STORE, 200, 1_250_000);
    network.run(5 * SECOND);

    assertThat(bob.others).isGreaterThan(20).isLessThan(bob.messages / 4);
  }

  @Test
  void aFlushHasAThinUplinkToItselfButNotForEver() {
    flood(Background.STORE, 100 * MS, 8000);
    ann.isFlushing = true;
    network.run(5 * SECOND);
    assertThat(bob.others).isZero();

    network.run(SECONDS * SECOND);
    assertThat(bob.others).isGreaterThan(5);
  }

  @Test
  void soHasTheMergeOnALinkThatIsNew() {
    floodAfter(2 * SECOND, Background.REGISTER, 100 * MS, 8000);
    network.run(7 * SECOND);
    assertThat(bob.others).isZero();

    network.run(10 * SECOND);
    assertThat(bob.others).isPositive();
  }

  @Test
  void butTheStoreHasItsShareOfABriefContact() {
    floodAfter(2 * SECOND, Background.STORE, 100 * MS, 8000);
    network.run(7 * SECOND);
    assertThat(bob.others).isPositive();
  }

  private void flood(Background kind, long delayUs, int rate) {
    floodAfter(10 * SECOND, kind, delayUs, rate);
  }

  private void floodAfter(long calmUs, Background kind, long delayUs, int rate) {
    network = new Network(1, Network.Weather.calm(delayUs));
    Contact anns = new Contact("ann", "", Address.v4(1, 7400));
    Contact bobs = new Contact("bob", "", Address.v4(2, 7400));
    ann = new Flooder(anns, bobs);
    bob = new Flooder(bobs, anns);
    network.run(calmUs);
    ann.computer.uplinkRate = rate;
    ann.computer.uplinkQueueUs = 500 * MS;
    ann.kind = kind;
    ann.station.agenda.soon();
  }
}
