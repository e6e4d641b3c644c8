package harrow.node.udp;

import harrow.crypto.Downcall;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Linux's sendmsg with IP_PKTINFO: a datagram from a chosen address of this machine, which Java's
 * own channels cannot send. The offsets are those of 64-bit, little-endian Linux.
 */
final class SourceSender {
  // Behind the msghdr: an iovec, a sockaddr_in or _in6, a cmsghdr with its pktinfo, and the data.
  private static final int IOVEC = 64;
  private static final int SOCKADDR = 80;
  private static final int CMSGHDR = 112;
  private static final int PKTINFO = CMSGHDR + Linux.CMSG_DATA;
  private static final int DATA = 160;

  private final MemorySegment sendmsg = Linux.function("sendmsg");
  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(DATA + Protocol.MAX_DATAGRAM_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final long base = MemorySegment.ofBuffer(memory).address();
  private final byte[] zeros = new byte[DATA - SOCKADDR];
  private final int socket;

  SourceSender(int socket) {
    this.socket = socket;
    memory.putLong(Linux.NAME, base + SOCKADDR).putInt(Linux.NAME_LENGTH, CMSGHDR - SOCKADDR);
    memory.putLong(Linux.VECTOR, base + IOVEC).putLong(Linux.VECTOR_LENGTH, 1);
    memory.putLong(Linux.CONTROL, base + CMSGHDR).putLong(IOVEC, base + DATA);
  }

  /** Returns whether the kernel took it. The interface counts only for link-local addresses. */
  boolean send(Address from, int interfaceIndex, Address to, byte[] bytes, int length) {
    memory.put(SOCKADDR, zeros).put(DATA, bytes, 0, length).putLong(IOVEC + Long.BYTES, length);
    memory.putChar(SOCKADDR + Linux.PORT, Character.reverseBytes((char) to.port()));
    if (to.isV4()) {
      memory.putChar(SOCKADDR, Linux.AF_INET).put(SOCKADDR + Linux.IPV4, to.ip());
      control(Linux.IPPROTO_IP, Linux.IP_PKTINFO, Linux.PKTINFO_BYTES);
      memory.put(PKTINFO + Linux.PKTINFO_LOCAL, from.ip());
    } else {
      memory.putChar(SOCKADDR, Linux.AF_INET6).put(SOCKADDR + Linux.IPV6, to.ip());
      control(Linux.IPPROTO_IPV6, Linux.IPV6_PKTINFO, Linux.PKTINFO6_BYTES);
      int zone = Zones.needsOne(from) || Zones.needsOne(to) ? interfaceIndex : 0;
      memory.put(PKTINFO, from.ip()).putInt(PKTINFO + Linux.PKTINFO6_INTERFACE, zone);
    }
    return Downcall.invoke(sendmsg, socket, base, Linux.MSG_DONTWAIT, 0, 0) >= 0;
  }

  private void control(int level, int type, int dataBytes) {
    int bytes = Linux.CMSG_DATA + dataBytes;
    memory.putLong(Linux.CONTROL_LENGTH, bytes).putLong(CMSGHDR, bytes);
    memory.putInt(CMSGHDR + Linux.CMSG_LEVEL, level).putInt(CMSGHDR + Linux.CMSG_TYPE, type);
  }
}
