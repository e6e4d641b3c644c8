package harrow.protocol.transcript;

import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.protocol.network.Network;
import java.util.ArrayList;
import java.util.List;

/** One run of one node: an engine on the test's network, and the events that it has given. */
final class Player implements Network.Host, Effects {
  final Engine.Settings settings;
  final Protocol engine;
  final List<Event> events = new ArrayList<>();
  private final Network network;

  Player(Network network, Engine.Settings settings, long seed) {
    this.network = network;
    this.settings = settings;
    engine = new Engine(settings, Memory.EMPTY, Entropy.seeded(seed), this, network.nowUs());
    network.plug(settings.listen(), this);
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    engine.receive(nowUs, from, datagram, datagram.length);
  }

  @Override
  public long advance(long nowUs) {
    return engine.advance(nowUs);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    network.transmit(settings.listen(), to, datagram, length);
  }

  @Override
  public void emit(Event event) {
    events.add(event);
  }

  /** Every start is from an empty disk. */
  @Override
  public void remember(Memory memory) {}
}
