package harrow.protocol.ordering;

import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/** A node on which each delivery takes time, during which its inputs wait as in its sockets. */
final class SlowMachine extends Node {
  /** After each cycle other programs have its processor for this long. */
  long awayUs;

  private final long deliveryUs;
  private final Queue<LongConsumer> inputs = new ArrayDeque<>();
  private long busyUntilUs;

  SlowMachine(Network network, Engine.Settings settings, Entropy entropy, long deliveryUs) {
    super(network, "", settings.listen());
    this.deliveryUs = deliveryUs;
    boot(settings, entropy);
  }

  /** As by a signal. Unlike a frozen computer, it loses nothing. */
  void pauseUntil(long timeUs) {
    busyUntilUs = timeUs;
  }

  void whenFree(LongConsumer input) {
    inputs.add(input);
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    whenFree(atUs -> engine().receive(atUs, from, datagram, datagram.length));
  }

  @Override
  public long advance(long nowUs) {
    if (nowUs < busyUntilUs) {
      return busyUntilUs;
    }
    busyUntilUs = nowUs + awayUs;
    if (awayUs > 0) {
      engine().heldUp(nowUs, awayUs);
    }
    while (!inputs.isEmpty()) {
      inputs.remove().accept(nowUs);
    }
    long nextUs = engine().advance(nowUs);
    return busyUntilUs > nowUs ? busyUntilUs : nextUs;
  }

  @Override
  public void emit(Event event) {
    super.emit(event);
    busyUntilUs += event instanceof Event.Message ? deliveryUs : 0;
  }
}
