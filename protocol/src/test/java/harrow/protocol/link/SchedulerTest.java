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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** L20: a parent whose every packet takes it half a millisecond has a backlog for four children. */
class SchedulerTest {
  private static final Contact PARENT = contact(9);
  private static final int FRAMES = 400;

  private final Network network = new Network(1, Network.Weather.calm(MS));
  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);

  /** Which child had each frame, in the order of their arrival. */
  private final List<Contact> arrivals = new ArrayList<>();

  @Test
  void noChildWaitsUntilAnotherHasHadAllOfIt() {
    List<Contact> children = IntStream.rangeClosed(1, 4).mapToObj(SchedulerTest::contact).toList();
    Member parent = new Member(PARENT, children.getFirst());
    children.forEach(child -> new Member(child, PARENT));
    network.run(5 * SECOND);
    arrivals.clear();

    children.forEach(parent::sendBacklog);
    network.run(2 * SECOND);

    assertThat(arrivals).hasSize(children.size() * FRAMES);
    assertThat(arrivals.subList(0, FRAMES / 3)).containsAll(children);
  }

  private static Contact contact(int number) {
    return new Contact("n" + number, "camp", Address.v4(number, 7400));
  }

  private final class Member extends Endpoint {
    private long lagUs;

    Member(Contact me, Contact peer) {
      super(
          network, authority.issue(me.name(), List.of("*"), entropy), me, peer, entropy.nextLong());
    }

    void sendBacklog(Contact child) {
      link();
      for (int frame = 0; frame < FRAMES; frame++) {
        links.to(child).send(new byte[1000], Urgency.MESSAGES);
      }
    }

    @Override
    protected void poll(Link link) {
      lagUs = 0;
    }

    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      lagUs += MS / 2;
      super.transmit(to, datagram, length);
    }

    @Override
    public long lagUs(long toldUs) {
      return lagUs;
    }

    @Override
    public void onFrame(Link from, Reader frame) {
      if (frame.remaining() > 1) {
        arrivals.add(station.contact());
      }
    }

    @Override
    public byte[] preamble(Link to) {
      return new byte[1];
    }
  }
}
