package harrow.protocol.network;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;

/** One end of a real, watched link. What goes over it is for a test to say. */
public abstract class Endpoint implements Network.Program, Links.Listener, Effects {
  public final Station station;
  protected final Contact peer;
  private final Network network;
  public final Computer computer;
  public final Links links;

  protected Endpoint(Network network, Identity identity, Contact me, Contact peer, long seed) {
    this.network = network;
    this.peer = peer;
    station = new Station(identity, me, Entropy.seeded(seed), this, network.nowUs());
    links = new Links(station, this);
    computer = network.plug(me.address(), this);
  }

  /** The link, with this end's clock brought up to date. */
  protected final Link link() {
    moveTo(network.nowUs());
    return links.to(peer);
  }

  /** Runs where a node would poll its groups. */
  protected void poll(Link link) {}

  @Override
  public final void receive(long nowUs, Address from, byte[] datagram) {
    moveTo(nowUs);
    links.receive(from, datagram, datagram.length);
  }

  @Override
  public final long advance(long nowUs) {
    moveTo(nowUs);
    if (station.agenda.beginPoll()) {
      links.judge();
      links.to(peer).watch(links.to(peer).minRttUs());
      poll(links.to(peer));
      links.flush();
    }
    return station.agenda.wakeUs();
  }

  @Override
  public void onReset(Link from) {}

  @Override
  public void onAnswer(Link from) {}

  @Override
  public void onDistance(Link from) {}

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    computer.transmit(to, datagram, length);
  }

  @Override
  public void emit(Event event) {}

  @Override
  public void remember(Memory memory) {}

  private void moveTo(long nowUs) {
    station.agenda.moveTo(nowUs);
  }
}
