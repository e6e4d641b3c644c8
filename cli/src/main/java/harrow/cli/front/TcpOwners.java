package harrow.cli.front;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the user at the client's end of each connection that a server accepts on this machine, in
 * the tables of proc_net(5).
 *
 * <p>The tables name a connection only by its ends, and a later one may have the same. So a
 * client's row counts only if it was read while the server's own socket stood: after that was made,
 * and before it is found unbroken.
 *
 * <p>A reading walks all of the kernel's connections, so in a burst one serves all that are
 * waiting. For that, every connection must be asked about once, in the order in which they are
 * accepted.
 */
final class TcpOwners {
  private static final Path V4 = Path.of("/proc/net/tcp");
  private static final Path V6 = Path.of("/proc/net/tcp6");
  private static final int STATE_COLUMN = 3;
  private static final int USER_COLUMN = 7;
  private static final int INODE_COLUMN = 9;
  private static final String ESTABLISHED = "01";
  private static final String SYN_SENT = "02";
  private static final String CLOSE_WAIT = "08";

  /** An IPv6 socket may have an IPv4 connection, so all addresses are spelt as IPv6. */
  private static final String MAPPED = spell(new InetSocketAddress("0.0.0.0", 0)).substring(0, 24);

  /** A table that changes while it is read can skip a row. */
  private static final int READINGS = 3;

  private static final int ALL = Integer.MAX_VALUE;

  /** A connection that comes this soon after the last was judged is taken for part of a burst. */
  private static final long BURST_NS = Duration.ofMillis(20).toNanos();

  private record Ends(String own, String other) {
    Ends reversed() {
      return new Ends(other, own);
    }
  }

  /** A socket that has been closed has no inode and is listed as root's, so it gets no user. */
  private record Row(Ends ends, String state, OptionalInt user) {
    /** One that is still dialling is not yet the other end of anything. */
    boolean isHeld() {
      return user.isPresent() && !state.equals(SYN_SENT);
    }
  }

  private final Map<Ends, OptionalInt> waiting = new HashMap<>();
  private long judgedNs;
  private int readings;
  private final LongSupplier clockNs;

  TcpOwners(LongSupplier clockNs) {
    this.clockNs = clockNs;
    judgedNs = clockNs.getAsLong() - BURST_NS;
  }

  /** Empty if no process has the client's end open any more. The socket must not be blocking. */
  synchronized OptionalInt of(SocketChannel served) throws IOException {
    if (clockNs.getAsLong() - judgedNs >= BURST_NS) {
      waiting.clear();
    }
    try {
      Ends ends = new Ends(spell(served.getRemoteAddress()), spell(served.getLocalAddress()));
      // It goes whatever the answer is, since the next between these ends may be another user's.
      OptionalInt noted = waiting.remove(ends);
      if (isBroken(served)) {
        return OptionalInt.empty();
      }
      if (noted != null) {
        return noted;
      }
      if (waiting.isEmpty() && clockNs.getAsLong() - judgedNs < BURST_NS) {
        noteWaiting(ends.other);
      }
      OptionalInt user = find(ends);
      return isBroken(served) ? OptionalInt.empty() : user;
    } finally {
      judgedNs = clockNs.getAsLong();
    }
  }

  /**
   * What a client sent before it reset the connection can still be read, so reading would not tell.
   * A socket that is connected is selected for connecting only if it has failed or hung up.
   */
  private static boolean isBroken(SocketChannel served) throws IOException {
    try (Selector selector = Selector.open()) {
      served.register(selector, SelectionKey.OP_CONNECT);
      return selector.selectNow() > 0;
    }
  }

  /** How many times the tables have been read. */
  synchronized int readings() {
    return readings;
  }

  private OptionalInt find(Ends ends) throws IOException {
    for (int reading = 0; reading < READINGS; reading++) {
      List<Row> found = read(ends.own, row -> row.ends.equals(ends) && row.isHeld(), 1);
      if (!found.isEmpty()) {
        return found.getFirst().user;
      }
    }
    return OptionalInt.empty();
  }

  /**
   * A reading is no snapshot, so the clients are read only after the sockets that wait for them.
   */
  private void noteWaiting(String server) throws IOException {
    Map<Ends, String> queued = new HashMap<>();
    // The server's end has no user until it has been accepted.
    for (Row row : read(server, it -> it.ends.own.equals(server) && it.user.isEmpty(), ALL)) {
      if (row.state.equals(ESTABLISHED) || row.state.equals(CLOSE_WAIT)) {
        queued.put(row.ends.reversed(), row.state);
      }
    }
    if (queued.isEmpty()) {
      return;
    }
    for (Row client : read(server, it -> queued.containsKey(it.ends), ALL)) {
      if (client.isHeld()) {
        waiting.put(client.ends, client.user);
      } else if (CLOSE_WAIT.equals(queued.get(client.ends))) {
        waiting.putIfAbsent(client.ends, OptionalInt.empty());
      }
    }
  }

  /** At most so many of the rows that have that end's port, and pass the test. */
  private List<Row> read(String end, Predicate<Row> test, int most) throws IOException {
    readings++;
    String port = end.substring(end.indexOf(':')) + " ";
    List<Row> found = new ArrayList<>();
    for (Path table : List.of(V4, V6)) {
      if (found.size() == most || Files.notExists(table)) {
        continue;
      }
      try (BufferedReader lines = Files.newBufferedReader(table)) {
        while (found.size() < most && lines.readLine() instanceof String line) {
          if (line.contains(port)
              && parse(line, table.equals(V4) ? MAPPED : "") instanceof Row row
              && test.test(row)) {
            found.add(row);
          }
        }
      }
    }
    return found;
  }

  private static Row parse(String line, String prefix) {
    List<String> columns = Stream.of(line.split(" ", -1)).filter(each -> !each.isEmpty()).toList();
    return new Row(
        new Ends(prefix + columns.get(1), prefix + columns.get(2)),
        columns.get(STATE_COLUMN),
        columns.get(INODE_COLUMN).equals("0")
            ? OptionalInt.empty()
            : OptionalInt.of(Integer.parseUnsignedInt(columns.get(USER_COLUMN))));
  }

  private static String spell(SocketAddress address) {
    InetSocketAddress end = (InetSocketAddress) address;
    int width = 16;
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
