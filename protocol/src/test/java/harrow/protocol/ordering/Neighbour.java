package harrow.protocol.ordering;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.network.Network;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A node with one real link, and above it only what a test has it do in each poll. */
final class Neighbour implements Network.Host, Links.Listener, Effects {
  final Station station;
  final List<Frame> heard = new ArrayList<>();
  Consumer<Link> onPoll = _ -> {};
  private final Network network;
  private final Links links;
  private final Contact peer;

  Neighbour(
      Network network, CertificateAuthority authority, Entropy entropy, Contact me, Contact peer) {
    this.network = network;
    this.peer = peer;
    station = new Station(authority.issue(me.name(), List.of("*"), entropy), me, entropy, this, 0);
    links = new Links(station, this);
    network.plug(me.address(), this);
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    station.agenda.moveTo(nowUs);
    links.receive(from, datagram, datagram.length);
  }

  @Override
  public long advance(long nowUs) {
    station.agenda.moveTo(nowUs);
    if (station.agenda.beginPoll()) {
      links.judge();
      links.to(peer).watch();
      onPoll.accept(links.to(peer));
      links.flush();
      station.agenda.soon();
    }
    return station.agenda.wakeUs();
  }

  @Override
  public void onFrame(Link from, Reader bytes) {
    if (Codec.decode(bytes) instanceof StreamFrame frame) {
      heard.add(frame);
    }
  }

  @Override
  public void onReset(Link from) {}

  @Override
  public void onAnswer(Link from) {}

  @Override
  public void onDoubt(Link from) {}

  @Override
  public byte[] preamble(Link to) {
    return Codec.encode(new Preamble(peer.address(), List.of()));
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    network.transmit(station.contact().address(), to, datagram, length);
  }

  @Override
  public void emit(Event event) {}

  @Override
  public void remember(Memory memory) {}
}
