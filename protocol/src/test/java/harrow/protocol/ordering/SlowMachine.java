package harrow.protocol.ordering;

import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.network.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;

/** A node on which each delivery takes time, during which its inputs wait as in its sockets. */
final class SlowMachine implements Network.Host, Effects {
  final Engine engine;
  final Address address;
  final List<Event> events = new ArrayList<>();
  private final Network network;
  private final long deliveryUs;
  private final Queue<LongConsumer> inputs = new ArrayDeque<>();
  private long busyUntilUs;

  SlowMachine(Network network, Engine.Settings settings, Entropy entropy, long deliveryUs) {
    this.network = network;
    this.deliveryUs = deliveryUs;
    address = settings.listen();
    engine = new Engine(settings, Memory.EMPTY, entropy, this, network.nowUs());
    network.plug(address, this);
  }

  void whenFree(LongConsumer input) {
    inputs.add(input);
  }

  <T extends Event> List<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    whenFree(atUs -> engine.receive(atUs, from, datagram, datagram.length));
  }

  @Override
  public long advance(long nowUs) {
    if (nowUs < busyUntilUs) {
      return busyUntilUs;
    }
    busyUntilUs = nowUs;
    while (!inputs.isEmpty()) {
      inputs.remove().accept(nowUs);
    }
    long nextUs = engine.advance(nowUs);
    return busyUntilUs > nowUs ? busyUntilUs : nextUs;
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    network.transmit(address, to, datagram, length);
  }

  @Override
  public void emit(Event event) {
    events.add(event);
    busyUntilUs += event instanceof Event.Message ? deliveryUs : 0;
  }

  @Override
  public void remember(Memory memory) {}
}
