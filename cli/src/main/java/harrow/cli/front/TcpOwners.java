package harrow.cli.front;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;

/** Finds the user at one end of a TCP connection on this machine, in the tables of proc_net(5). */
final class TcpOwners {
  private static final Path V4 = Path.of("/proc/net/tcp");
  private static final Path V6 = Path.of("/proc/net/tcp6");
  private static final int USER_COLUMN = 7;
  private static final int INODE_COLUMN = 9;

  /** A table that changes while it is read can skip a row. */
  private static final int READINGS = 3;

  private TcpOwners() {}

  /** Empty if no process has that end open any more. */
  static OptionalInt of(InetSocketAddress end, InetSocketAddress other) throws IOException {
    for (int reading = 0; reading < READINGS; reading++) {
      // An IPv6 socket may have made an IPv4 connection.
      for (int width = end.getAddress().getAddress().length; width <= 16; width *= 4) {
        String ends = ": " + spell(end, width) + " " + spell(other, width) + " ";
        OptionalInt user = find(width == 4 ? V4 : V6, ends);
        if (user.isPresent()) {
          return user;
        }
      }
    }
    return OptionalInt.empty();
  }

  private static OptionalInt find(Path table, String ends) throws IOException {
    if (Files.notExists(table)) {
      return OptionalInt.empty();
    }
    try (BufferedReader rows = Files.newBufferedReader(table)) {
      for (String row = rows.readLine(); row != null; row = rows.readLine()) {
        if (row.contains(ends)) {
          String[] columns = row.strip().split(" +", -1);
          // A socket that has been closed has no inode, and is listed as root's.
          if (!columns[INODE_COLUMN].equals("0")) {
            return OptionalInt.of(Integer.parseUnsignedInt(columns[USER_COLUMN]));
          }
        }
      }
    }
    return OptionalInt.empty();
  }

  private static String spell(InetSocketAddress end, int width) {
    byte[] ip = end.getAddress().getAddress();
    ByteBuffer words = ByteBuffer.allocate(width).order(ByteOrder.nativeOrder());
    words.put(width - ip.length, ip);
    if (ip.length < width) {
      words.putShort(width - ip.length - Short.BYTES, (short) -1);
    }
    StringBuilder text = new StringBuilder();
    while (words.hasRemaining()) {
      text.append("%08X".formatted(words.getInt()));
    }
    return text + ":%04X".formatted(end.getPort());
  }
}
