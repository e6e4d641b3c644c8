package harrow.protocol.network;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The simulated NATs behave as real ones do. Ana and Bo are behind one each, and the hub is not.
 */
class NatTest {
  private final Network network = new Network(1, Network.Weather.calm(MS));
  private final Listener hub = new Listener(network, 1);
  private final Listener ana = new Listener(network, 2);
  private final Listener bo = new Listener(network, 3);

  NatTest() {
    ana.outside = Address.v4(0xcb007101, 30_000);
    bo.outside = Address.v4(0xcb007102, 30_000);
    ana.onlyDials = true;
    bo.onlyDials = true;
  }

  @Test
  void onlyRepliesComeInAndOnlyForAWhile() {
    hub.say(ana.outside);
    assertThat(ana.sources).isEmpty();

    ana.say(hub.address());
    hub.say(ana.address());
    hub.say(hub.sources.getFirst());
    network.run(30 * SECOND);
    hub.say(hub.sources.getFirst());

    assertThat(hub.sources).containsExactly(ana.outside);
    assertThat(ana.sources).containsExactly(hub.address());
  }

  @Test
  void aHoleCanBePunched() {
    punch();
    assertThat(ana.sources).containsExactly(bo.outside);
    assertThat(bo.sources).containsExactly(ana.outside);
  }

  @Test
  void butNotThroughASymmetricNat() {
    bo.symmetricNat = true;
    punch();
    hub.say(hub.sources.getLast());
    assertThat(ana.sources).isEmpty();
    assertThat(bo.sources).containsExactly(hub.address());
  }

  /** Each sends to where the hub has seen the other. */
  private void punch() {
    ana.say(hub.address());
    bo.say(hub.address());
    ana.say(hub.sources.getLast());
    bo.say(hub.sources.getFirst());
    ana.say(hub.sources.getLast());
  }

  private static final class Listener extends Computer implements Network.Program {
    final List<Address> sources = new ArrayList<>();

    Listener(Network network, int site) {
      super(network, "site-" + site, Address.v4(0x0a000001 + (site << HOST_BITS), 7400));
      program = this;
    }

    void say(Address to) {
      transmit(to, new byte[1], 1);
      network.run(2 * MS);
    }

    @Override
    public void receive(long nowUs, Address from, byte[] datagram) {
      sources.add(from);
    }

    @Override
    public long advance(long nowUs) {
      return Long.MAX_VALUE;
    }
  }
}
