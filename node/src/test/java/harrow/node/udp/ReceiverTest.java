package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class ReceiverTest {
  private record Taken(Address from, ByteBuffer bytes) {}

  @ParameterizedTest
  @CsvSource({
    "true, INET, 127.0.0.1",
    "true, INET6, 127.0.0.1",
    "true, INET6, ::1",
    "false, INET, 127.0.0.1",
    "false, INET6, ::1"
  })
  void givesEachDatagramWithItsSenderAndCutsLongOnesShort(
      boolean batches, StandardProtocolFamily family, String ip) throws IOException {
    assumeTrue(
        family == StandardProtocolFamily.INET
            || NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
    try (DatagramChannel in = open(family, ip);
        DatagramChannel out = open(family, ip)) {
      Receiver receiver =
          batches
              ? new BatchReceiver(Linux.descriptorOf(in).orElseThrow())
              : new ChannelReceiver(in);
      Address sender = Addresses.of((InetSocketAddress) out.getLocalAddress());
      List<Taken> expected = new ArrayList<>();
      for (int length = 0; length < 2000; length += 50) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) length);
        out.send(ByteBuffer.wrap(bytes), in.getLocalAddress());
        expected.add(taken(sender, bytes, Math.min(length, Protocol.MAX_DATAGRAM_BYTES)));
      }
      List<Taken> got = new ArrayList<>();
      while (got.size() < expected.size()) {
        receiver.receive(20, (from, bytes, length, _) -> got.add(taken(from, bytes, length)));
      }
      assertThat(got).isEqualTo(expected);
    }
  }

  @Test
  void aDatagramThatHasLainBearsItsAge() throws IOException, InterruptedException {
    try (DatagramChannel in = open(StandardProtocolFamily.INET, "127.0.0.1")) {
      Receiver receiver = new BatchReceiver(Linux.descriptorOf(in).orElseThrow());
      long[] oldestUs = {0};
      // The kernel begins to note times a moment after it is asked to.
      while (oldestUs[0] < 10_000) {
        in.send(ByteBuffer.allocate(1), in.getLocalAddress());
        Thread.sleep(20);
        receiver.receive(1, (_, _, _, ageUs) -> oldestUs[0] = ageUs);
      }
      assertThat(oldestUs[0]).isLessThan(30_000_000);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "came during the rest, 1010, 4, 1006",
    "the same but we woke late, 1050, 44, 1046",
    "came after the rest, 1050, 30, 1050",
    "came just before it, 1010, 12, 1000",
    "its age is unknown, 1010, 0, 1010",
    "the clock was set forward, 1010, 900, 1010",
    "the clock was set back, 1010, -900, 1010"
  })
  void onlyTheRestIsTakenOffTheTimeOfArrival(String why, long nowUs, long ageUs, long arrivalUs) {
    assertThat(new Rest(1000, 1010).arrivalUs(nowUs, ageUs)).as(why).isEqualTo(arrivalUs);
  }

  private static DatagramChannel open(StandardProtocolFamily family, String ip) throws IOException {
    DatagramChannel channel = DatagramChannel.open(family);
    channel.bind(new InetSocketAddress(InetAddress.ofLiteral(ip), 0)).configureBlocking(false);
    return channel;
  }

  private static Taken taken(Address from, byte[] bytes, int length) {
    return new Taken(from, ByteBuffer.wrap(Arrays.copyOf(bytes, length)));
  }
}
