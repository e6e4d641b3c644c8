package harrow.lab.sim;

import harrow.protocol.api.Address;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** An instrument for the simulated network: sends the time to one peer, 100 times a second. */
final class Beacon implements Protocol {
  static final int BYTES = 972;
  private static final long EVERY_US = 10_000;

  record Heard(long sentUs, long tookUs) {}

  private final String me;
  private final Address peer;
  private final Effects effects;
  private final List<Heard> heard;
  private long nextUs;

  Beacon(Rig.Boot boot, Address peer, Effects effects, List<Heard> heard) {
    this.me = boot.node().name() + "/" + boot.life();
    this.peer = peer;
    this.effects = effects;
    this.heard = heard;
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram, int length) {
    long sentUs = ByteBuffer.wrap(datagram).getLong();
    heard.add(new Heard(sentUs, nowUs - sentUs));
  }

  @Override
  public long advance(long nowUs) {
    if (nowUs >= nextUs) {
      nextUs = nowUs + EVERY_US;
      effects.transmit(peer, ByteBuffer.allocate(BYTES).putLong(nowUs).array(), BYTES);
    }
    return nextUs;
  }

  @Override
  public void join(long nowUs, String group) {
    effects.emit(
        new Event.View(
            group, me, me, List.of(me), List.of(me), List.of(me), List.of(), me, null, "alone"));
  }

  @Override
  public Bulk bulk() {
    throw new UnsupportedOperationException("a beacon has no store");
  }

  @Override
  public Status status(long nowUs) {
    return new Status(
        new Status.Site("", 0, false),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        List.of(),
        Map.of(),
        List.of());
  }

  @Override
  public void leave(long nowUs, String group, String reason) {
    throw new UnsupportedOperationException("a beacon cannot leave");
  }

  @Override
  public void send(long nowUs, String group, Send send) {
    throw new UnsupportedOperationException("a beacon carries no messages");
  }

  @Override
  public void withdraw(long nowUs, String group, long client) {}

  @Override
  public void throttle(long nowUs, String group, boolean on) {}

  @Override
  public void revoke(long nowUs, byte[] statement) {}

  @Override
  public void probe(long nowUs, long asker, Address address) {}
}
