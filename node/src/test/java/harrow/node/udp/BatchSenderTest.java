package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The loopback has handed a datagram over by the time that its sending returns. */
class BatchSenderTest {
  private static final int LOOPBACK = 0x7f000001;

  /** The kernel refuses to send to port 0. */
  private static final Address NOWHERE = Address.v4(LOOPBACK, 0);

  private final Random random = new Random(1);
  private Selector selector;
  private Interfaces interfaces;
  private UdpPort port;
  private DatagramChannel peer;
  private Address to;

  @BeforeEach
  void bind() throws IOException {
    selector = Selector.open();
    interfaces = new Interfaces(NOWHERE);
    port = UdpPort.bind(NOWHERE, Zones.in(List.of()), interfaces, selector, _ -> {});
    peer = DatagramChannel.open(StandardProtocolFamily.INET);
    peer.bind(new InetSocketAddress("127.0.0.1", 0)).configureBlocking(false);
    to = Addresses.of((InetSocketAddress) peer.getLocalAddress());
  }

  @AfterEach
  void close() throws IOException {
    port.close();
    peer.close();
    interfaces.close();
    selector.close();
  }

  @Test
  void aBurstLeavesInOrderWhenABatchIsFullAndWhenItEnds() {
    List<byte[]> full = new ArrayList<>();
    List<byte[]> rest = new ArrayList<>();
    port.burst(() -> {
      while (full.size() < BatchSender.BATCH) {
        full.add(send(to, Protocol.MAX_DATAGRAM_BYTES));
      }
      rest.addAll(List.of(send(to, 1), send(to, 547), send(to, 60)));
      assertThat(received()).containsExactlyElementsOf(full);
    });
    assertThat(received()).containsExactlyElementsOf(rest);
    assertThat(port.unsent()).isZero();
  }

  @Test
  void thoseThatTheKernelRefusesAreCountedAndHoldUpNoOther() {
    List<byte[]> sent = new ArrayList<>();
    port.burst(() -> {
      for (Address each : List.of(NOWHERE, to, NOWHERE, NOWHERE, to, to, NOWHERE)) {
        byte[] datagram = send(each, 100);
        if (each.equals(to)) {
          sent.add(datagram);
        }
      }
    });
    assertThat(received()).containsExactlyElementsOf(sent);
    assertThat(port.unsent()).isEqualTo(4);
  }

  @Test
  void outsideABurstADatagramLeavesAtOnce() {
    port.burst(() -> {});
    byte[] beat = send(to, 40);
    assertThat(received()).containsExactly(beat);
  }

  private byte[] send(Address address, int length) {
    byte[] datagram = new byte[length];
    random.nextBytes(datagram);
    port.send(address, datagram, length);
    return datagram;
  }

  private List<byte[]> received() {
    List<byte[]> all = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    try {
      while (peer.receive(buffer.clear()) != null) {
        all.add(Arrays.copyOf(buffer.array(), buffer.position()));
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    return all;
  }
}
