package harrow.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Processors;
import harrow.protocol.api.Protocol;
import harrow.protocol.network.Endpoint;
import harrow.protocol.network.Network;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An end that sends numbered frames, writes down those that arrive, and can mislay datagrams. */
final class End extends Endpoint {
  /** Stands among the numbers of the frames heard, where the link was reset. */
  static final int RESET = -1;

  /** The number of the frame that begins every stream. */
  static final int PREAMBLE = 0;

  private static final int LARGE_BYTES = 400;

  final List<Integer> heard = new ArrayList<>();
  private final List<byte[]> withheld = new ArrayList<>();
  private int stillToPass = Integer.MAX_VALUE;
  private int largeToLose;

  /** How far its clock is ahead of the time that it was last told. */
  long lagUs;

  double machineBusy;

  End(Network network, Identity identity, Contact contact, Contact peer, long seed) {
    super(network, identity, contact, peer, seed);
  }

  void send(int number, int bytes) {
    link().send(frame(number, bytes), number % 5 == 0 ? Urgency.URGENT : Urgency.ROUTINE);
  }

  /** Sends as a group does, which then waits for something from the peer. */
  void sendAndAwait(int number, int bytes) {
    send(number, bytes);
    link().expect();
  }

  long promisedUs() {
    return link().watch.heartbeat.promisedUs();
  }

  void sendExpress(int number, int bytes) {
    link().send(frame(number, bytes), Urgency.EXPRESS);
  }

  void sendMessage(int number, int bytes) {
    link().send(frame(number, bytes), Urgency.MESSAGES);
  }

  /** The largest datagram that the path from here is known to carry. */
  int packetBytes() {
    return link().status().packetBytes();
  }

  /** Lets so many more datagrams go, and keeps the rest until {@link #release}. */
  void withholdAfter(int datagrams) {
    stillToPass = datagrams;
  }

  /** Loses the next few datagrams that carry a large chunk, and no probe or acknowledgement. */
  void loseLarge(int datagrams) {
    largeToLose = datagrams;
  }

  void release() {
    for (byte[] datagram : withheld) {
      super.transmit(peer.address(), datagram, datagram.length);
    }
  }

  boolean isCongested() {
    return link().isCongested();
  }

  boolean isDown() {
    return link().isDown();
  }

  long count(Counter counter) {
    return station.counters.get(counter);
  }

  @Override
  public void onFrame(Link from, Reader frame) {
    int number = frame.upTo(Integer.MAX_VALUE);
    byte[] filling = frame.blob();
    assertThat(filling).isEqualTo(filling(number, filling.length));
    heard.add(number);
  }

  @Override
  public long lagUs(long toldUs) {
    return lagUs;
  }

  @Override
  public Processors processors() {
    return new Processors(0, true, 1, 1, machineBusy);
  }

  @Override
  public void onReset(Link from) {
    heard.add(RESET);
  }

  @Override
  public byte[] preamble(Link to) {
    return frame(PREAMBLE, 0);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    assertThat(length).isLessThanOrEqualTo(Protocol.MAX_DATAGRAM_BYTES);
    if (length >= LARGE_BYTES && largeToLose > 0) {
      largeToLose--;
    } else if (stillToPass-- > 0) {
      super.transmit(to, datagram, length);
    } else {
      withheld.add(Arrays.copyOf(datagram, length));
    }
  }

  private static byte[] frame(int number, int bytes) {
    return new Writer(bytes).number(number).blob(filling(number, bytes)).toBytes();
  }

  private static byte[] filling(int number, int bytes) {
    byte[] filling = new byte[bytes];
    Arrays.fill(filling, (byte) number);
    return filling;
  }
}
