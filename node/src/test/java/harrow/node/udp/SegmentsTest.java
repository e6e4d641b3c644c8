package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentsTest {
  private final List<Integer> trains = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachDatagramArrivesByItselfWhetherOrNotTheRouteTakesSegments(boolean takesSegments)
      throws IOException {
    try (DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET);
        DatagramSocket ana = listen();
        DatagramSocket bo = listen()) {
      NativeSender sender = new NativeSender(Linux.descriptorOf(channel).orElseThrow());
      PacketTrain train = new PacketTrain(exit(sender, takesSegments));
      int[] many = new int[NativeSender.MAX_SEGMENTS + 2];
      Arrays.fill(many, 1452);

      List<byte[]> toAna = send(train, ana, 80, 1400, 1400, 300, 1300, 1400, 1400);
      List<byte[]> toBo = send(train, bo, 1452, 60, 1232, 1232, 1400);
      toBo.addAll(send(train, bo, many));
      train.flush();

      expect(ana, toAna);
      expect(bo, toBo);
      assertThat(trains)
          .isEqualTo(takesSegments ? List.of(3, 2, NativeSender.MAX_SEGMENTS, 2) : List.of());
    }
  }

  private PacketTrain.Exit exit(NativeSender sender, boolean takesSegments) {
    return new PacketTrain.Exit() {
      @Override
      public void send(Address to, byte[] bytes, int offset, int length) {
        assertThat(sender.send(to, bytes, offset, length)).isTrue();
      }

      @Override
      public boolean sendSegments(Address to, byte[] bytes, int length, int segmentBytes) {
        // The kernel refuses segments of one byte, since there would be too many.
        return sender.sendSegments(to, bytes, length, takesSegments ? segmentBytes : 1)
            && trains.add(Math.ceilDiv(length, segmentBytes));
      }
    };
  }

  private static DatagramSocket listen() throws IOException {
    DatagramSocket socket = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static List<byte[]> send(PacketTrain train, DatagramSocket to, int... lengths) {
    Random random = new Random(lengths.length);
    List<byte[]> sent = new ArrayList<>();
    for (int length : lengths) {
      byte[] datagram = new byte[length];
      random.nextBytes(datagram);
      train.add(Address.v4(0x7f000001, to.getLocalPort()), datagram, length);
      sent.add(datagram);
    }
    return sent;
  }

  private static void expect(DatagramSocket socket, List<byte[]> sent) throws IOException {
    for (byte[] datagram : sent) {
      DatagramPacket packet = new DatagramPacket(new byte[1 << 16], 1 << 16);
      socket.receive(packet);
      assertThat(Arrays.copyOf(packet.getData(), packet.getLength())).isEqualTo(datagram);
    }
  }
}
