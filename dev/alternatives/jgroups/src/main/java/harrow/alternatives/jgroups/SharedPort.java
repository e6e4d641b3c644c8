package harrow.alternatives.jgroups;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jgroups.PhysicalAddress;
import org.jgroups.protocols.TP;
import org.jgroups.stack.IpAddress;

/**
 * One UDP port for all of a node's channels, since that is all that the lab cuts and counts.
 * JGroups would open a port for each. Four bytes before every datagram name its group.
 */
final class SharedPort implements Closeable {
  private static final int TAG_BYTES = Integer.BYTES;
  private static final int BUFFER_BYTES = 5_000_000;

  private final DatagramSocket socket;
  private final Map<Integer, Transport> transports = new ConcurrentHashMap<>();

  SharedPort(InetSocketAddress address) throws IOException {
    socket = new DatagramSocket(address);
    socket.setReceiveBufferSize(BUFFER_BYTES);
    socket.setSendBufferSize(BUFFER_BYTES);
    Thread.ofPlatform().daemon().name("receiver").start(this::receive);
  }

  TP transport(String group) {
    return new Transport(group.hashCode());
  }

  @Override
  public void close() {
    socket.close();
  }

  private void receive() {
    byte[] bytes = new byte[1 << 16];
    DatagramPacket packet = new DatagramPacket(bytes, bytes.length);
    try {
      while (true) {
        packet.setLength(bytes.length);
        socket.receive(packet);
        Transport transport = transports.get(ByteBuffer.wrap(bytes).getInt());
        if (transport != null) {
          IpAddress from = new IpAddress(packet.getAddress(), packet.getPort());
          transport.receive(from, bytes, TAG_BYTES, packet.getLength() - TAG_BYTES);
        }
      }
    } catch (IOException closed) {
      // An unconnected socket fails in no other way.
    }
  }

  /** Stands in for {@code UDP ip_mcast=false}. Bundling and threads are still those of JGroups. */
  private final class Transport extends TP {
    private final int tag;

    Transport(int tag) {
      this.tag = tag;
    }

    @Override
    public boolean supportsMulticasting() {
      return false;
    }

    @Override
    protected PhysicalAddress getPhysicalAddress() {
      return new IpAddress(socket.getLocalAddress(), socket.getLocalPort());
    }

    @Override
    public void sendUnicast(PhysicalAddress to, byte[] data, int offset, int length)
        throws IOException {
      byte[] tagged =
          ByteBuffer.allocate(TAG_BYTES + length).putInt(tag).put(data, offset, length).array();
      socket.send(new DatagramPacket(tagged, tagged.length, to.getIpAddress(), to.getPort()));
    }

    @Override
    public void start() throws Exception {
      super.start();
      if (transports.putIfAbsent(tag, this) != null) {
        throw new IllegalStateException("the names of two groups have the same hash");
      }
    }

    @Override
    public void stop() {
      transports.remove(tag, this);
      super.stop();
    }
  }
}
