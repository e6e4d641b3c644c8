package harrow.cli.front;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the user at the client's end of each connection that a server accepts on this machine, in
 * the tables of proc_net(5).
 *
 * <p>A reading walks all of the kernel's connections, so in a burst one serves all that are
 * waiting. What it shows of a connection is used once, and never if those ends have been judged
 * before: the next connection between them may be another user's.
 */
final class TcpOwners {
  private static final Path V4 = Path.of("/proc/net/tcp");
  private static final Path V6 = Path.of("/proc/net/tcp6");
  private static final int STATE_COLUMN = 3;
  private static final int USER_COLUMN = 7;
  private static final int INODE_COLUMN = 9;
  private static final String ESTABLISHED = "01";
  private static final String CLOSE_WAIT = "08";

  /** An IPv6 socket may have an IPv4 connection, so all addresses are spelt as IPv6. */
  private static final String MAPPED = spell(new InetSocketAddress("0.0.0.0", 0)).substring(0, 24);

  /** A table that changes while it is read can skip a row. */
  private static final int READINGS = 3;

  /** A connection that comes this soon after the last was judged is taken for part of a burst. */
  private static final long BURST_NS = Duration.ofMillis(20).toNanos();

  /** Beyond this many, a whole reading shows which of them can be forgotten. */
  private static final int MAX_JUDGED = 4096;

  private record Ends(String own, String other) {
    Ends reversed() {
      return new Ends(other, own);
    }
  }

  /** A socket that has been closed has no inode and is listed as root's, so it gets no user. */
  private record Row(Ends ends, String state, OptionalInt user) {}

  private final Set<Ends> judged = new HashSet<>();
  private final Map<Ends, OptionalInt> waiting = new HashMap<>();
  private long judgedNs;
  private int readings;
  private final LongSupplier clockNs;

  TcpOwners(LongSupplier clockNs) {
    this.clockNs = clockNs;
    judgedNs = clockNs.getAsLong() - BURST_NS;
  }

  /** Empty if no process has the client's end open any more. */
  synchronized OptionalInt of(InetSocketAddress client, InetSocketAddress server)
      throws IOException {
    Ends ends = new Ends(spell(client), spell(server));
    try {
      if (clockNs.getAsLong() - judgedNs >= BURST_NS && judged.size() < MAX_JUDGED) {
        waiting.clear();
      } else if (!waiting.containsKey(ends)) {
        noteWaiting(ends.other);
      }
      return waiting.remove(ends) instanceof OptionalInt user ? user : find(ends);
    } finally {
      judged.add(ends);
      judgedNs = clockNs.getAsLong();
    }
  }

  /** How many times the tables have been read. */
  synchronized int readings() {
    return readings;
  }

  private OptionalInt find(Ends ends) throws IOException {
    for (int reading = 0; reading < READINGS; reading++) {
      List<Row> found = read(ends.own, row -> row.ends.equals(ends) && row.user.isPresent(), 1);
      if (!found.isEmpty()) {
        return found.getFirst().user;
      }
    }
    return OptionalInt.empty();
  }

  private void noteWaiting(String server) throws IOException {
    Map<Ends, Row> rows = new HashMap<>();
    for (Row row : read(server, _ -> true, Integer.MAX_VALUE)) {
      rows.merge(row.ends, row, (one, other) -> one.user.isPresent() ? one : other);
    }
    judged.removeIf(ends -> !rows.containsKey(ends.reversed()));
    waiting.clear();
    for (Row client : rows.values()) {
      if (client.ends.other.equals(server)
          && !judged.contains(client.ends)
          && rows.get(client.ends.reversed()) instanceof Row served
          && (served.state.equals(CLOSE_WAIT)
              || (served.state.equals(ESTABLISHED) && client.user.isPresent()))) {
        waiting.put(client.ends, client.user);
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

  private static String spell(InetSocketAddress end) {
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
