package harrow.node.udp;

import harrow.protocol.api.Protocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;

/** For where there is no {@link BatchReceiver}: one datagram at a time, and none with its age. */
final class ChannelReceiver implements Receiver {
  private final DatagramChannel channel;
  private final ByteBuffer in = ByteBuffer.allocate(Protocol.MAX_DATAGRAM_BYTES);

  ChannelReceiver(DatagramChannel channel) {
    this.channel = channel;
  }

  @Override
  public int receive(int max, Sink sink) throws IOException {
    int count = 0;
    while (count < max && channel.receive(in.clear()) instanceof InetSocketAddress from) {
      sink.take(Addresses.of(from), in.array(), in.position(), 0);
      count++;
    }
    return count;
  }
}
