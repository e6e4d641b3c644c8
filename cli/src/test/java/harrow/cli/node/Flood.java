package harrow.cli.node;

import harrow.crypto.Authority;
import harrow.protocol.api.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * Junk and handshakes from ever new loopback addresses. None ever returns a cookie, so to the node
 * they are forged; but here each can count what comes back to it.
 */
final class Flood {
  /** Each of the seven kinds has over 8,300. */
  static final int PER_SECOND = 58_350;

  private static final int FROM_EACH_ADDRESS = 25;
  private static final int ADDRESSES_OPEN = 500;
  private static final int TAG_AT = 13;
  private static final int NOISE_AT = 21;

  private record Source(DatagramChannel channel, long sentBytes) {}

  private final Random random = new Random(1);
  private final ByteBuffer answer = ByteBuffer.allocateDirect(Protocol.MAX_DATAGRAM_BYTES);
  private final ArrayDeque<Source> sources = new ArrayDeque<>();
  private final InetSocketAddress target;
  private final byte[] initiation;
  private final Authority authority;

  long packets;
  long addresses;
  long sentBytes;
  long answeredBytes;
  long addressesAmplified;

  /**
   * The initiation is a real one, as anyone on the path could record. A revoked device has the
   * authority too.
   */
  Flood(InetSocketAddress target, byte[] initiation, Authority authority) {
    this.authority = authority;
    this.target = target;
    this.initiation = initiation;
  }

  /** Sends this many seconds' worth, no faster than {@link #PER_SECOND}. */
  void run(int seconds) throws IOException {
    long startNs = System.nanoTime();
    while (packets < (long) seconds * PER_SECOND) {
      LockSupport.parkNanos(startNs + packets * (1_000_000_000 / PER_SECOND) - System.nanoTime());
      sendFromNewAddress();
      if (sources.size() > ADDRESSES_OPEN) {
        settle(sources.remove());
      }
    }
    while (!sources.isEmpty()) {
      settle(sources.remove());
    }
  }

  /**
   * Each address sends one kind of packet, so that junk cannot pay for an answer to a handshake.
   */
  private void sendFromNewAddress() throws IOException {
    // Even ones only: the JDK will not bind a loopback address that ends in 255.
    byte[] ip = ByteBuffer.allocate(4).putInt(0x7f010000 + 2 * (int) addresses++).array();
    DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET);
    channel.bind(new InetSocketAddress(InetAddress.getByAddress(ip), 0)).configureBlocking(false);
    int kind = random.nextInt(7);
    long bytes = 0;
    for (int i = 0; i < FROM_EACH_ADDRESS; i++) {
      bytes += channel.send(ByteBuffer.wrap(packet(kind)), target);
    }
    packets += FROM_EACH_ADDRESS;
    sentBytes += bytes;
    sources.add(new Source(channel, bytes));
  }

  private byte[] packet(int kind) {
    return switch (kind) {
      case 0 -> initiation;
      case 1, 2 -> tagged(withNewEphemeral(initiation.length));
      case 6 -> withNewEphemeral(initiation.length);
      // Cut short, which strips the padding that pays for the response.
      case 3 -> tagged(withNewEphemeral(initiation.length - 1 - random.nextInt(220)));
      default -> {
        byte[] junk = new byte[1 + random.nextInt(kind == 4 ? 64 : Protocol.MAX_DATAGRAM_BYTES)];
        random.nextBytes(junk);
        junk[0] = (byte) random.nextInt(17);
        yield junk;
      }
    };
  }

  private byte[] withNewEphemeral(int length) {
    byte[] packet = Arrays.copyOf(initiation, length);
    ByteBuffer.wrap(packet).putLong(NOISE_AT, random.nextLong());
    return packet;
  }

  /** S10: the tag covers the stamp, the cookie and the echo. */
  private byte[] tagged(byte[] packet) {
    ByteBuffer covered = ByteBuffer.allocate(TAG_AT - 1 + Long.BYTES);
    covered.put(packet, 1, TAG_AT - 1).put(packet, NOISE_AT, Long.BYTES);
    System.arraycopy(
        authority.tag("harrow dial tag", covered.array()), 0, packet, TAG_AT, Long.BYTES);
    return packet;
  }

  private void settle(Source source) throws IOException {
    long bytes = 0;
    try (DatagramChannel channel = source.channel) {
      while (channel.receive(answer.clear()) != null) {
        bytes += answer.position();
      }
    }
    answeredBytes += bytes;
    addressesAmplified += bytes > source.sentBytes ? 1 : 0;
  }
}
