package harrow.node.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import harrow.testing.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(25)
class TcpPortTest {
  private Address address;
  private final BlockingQueue<Map.Entry<Address, byte[]>> heard = new LinkedBlockingQueue<>();
  @AutoClose private final TcpPort relay = port();
  @AutoClose private final TcpPort device = port();

  private TcpPort port() {
    return new TcpPort(port -> port.drainTo((from, bytes) -> heard.add(Map.entry(from, bytes))));
  }

  @BeforeEach
  void listen() throws IOException {
    address = Address.v4(0x7f000001, Ports.claim()).tcp();
    relay.listen(address);
  }

  @Test
  void datagramsKeepTheirBoundsBothWays() throws InterruptedException {
    for (int length : List.of(1, 300, Protocol.MAX_DATAGRAM_BYTES)) {
      byte[] datagram = new byte[length];
      Arrays.fill(datagram, (byte) 8);
      device.send(address, datagram, length);
      var there = heard.take();
      relay.send(there.getKey(), there.getValue(), there.getValue().length);
      var back = heard.take();

      assertThat(back.getKey()).isEqualTo(address);
      assertThat(back.getValue()).isEqualTo(datagram);
    }
  }

  @Test
  void aRelayConnectsToNobody() {
    assertThat(relay.send(address, new byte[1], 1)).isFalse();
  }

  @Test
  void aBrowserIsHungUpOn() throws IOException {
    try (Socket browser = connectFrom("127.0.0.1")) {
      browser.getOutputStream().write(new byte[] {0x16, 3});

      assertThat(browser.getInputStream().read()).isEqualTo(-1);
      assertThat(heard).isEmpty();
    }
  }

  @Test
  void aPeerThatDoesNotReadLosesDatagramsAndHoldsNobodyUp() throws Exception {
    try (Socket deaf = connectFrom("127.0.0.1")) {
      deaf.getOutputStream().write(new byte[] {0, 1, 7});
      Address peer = heard.take().getKey();
      int queued = 0;
      for (int i = 0; i < 50_000; i++) {
        queued += relay.send(peer, new byte[1000], 1000) ? 1 : 0;
      }

      assertThat(queued).isBetween(1, 10_000);
    }
  }

  @Test
  void aMachineThatHoardsConnectionsLosesOnlyItsOwn() throws Exception {
    device.send(address, new byte[1], 1);
    Address honest = heard.take().getKey();
    List<Socket> hoard = new ArrayList<>();
    try {
      while (hoard.size() < TcpPort.MAX_UNPROVED) {
        hoard.add(connectFrom("127.0.0.2"));
      }

      assertThat(hoard.getFirst().getInputStream().read()).isEqualTo(-1);
      relay.send(honest, new byte[] {3}, 1);
      assertThat(heard.take().getValue()).containsExactly(3);
    } finally {
      for (Socket socket : hoard) {
        socket.close();
      }
    }
  }

  private Socket connectFrom(String ip) throws IOException {
    return new Socket(
        InetAddress.ofLiteral("127.0.0.1"), address.port() & 0xffff, InetAddress.ofLiteral(ip), 0);
  }
}
