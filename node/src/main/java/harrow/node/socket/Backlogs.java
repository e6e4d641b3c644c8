package harrow.node.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harrow.node.socket.Budget.Parcel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * What several clients are owed, with each notice once, as their outboxes share it. A copy for each
 * of hundreds could take gigabytes.
 */
final class Backlogs {
  /**
   * Prints one client's lines. Each line of its input says how far to go on in the shared file, and
   * how much of the line there the client has had.
   */
  static final String AWK =
      """
      { for (n = $1; n > 0; n--) if ((getline line < shared) <= 0) exit; print substr(line, $2 + 1) }\
      """;

  /** In the order in which they were queued, which is also that of each outbox. */
  private final List<Parcel> parcels;

  Backlogs(List<Outbox> outboxes) {
    parcels =
        outboxes.stream()
            .flatMap(outbox -> outbox.parcels().stream())
            .distinct()
            .sorted(Comparator.comparingLong(parcel -> parcel.number))
            .toList();
  }

  /** Writes the shared file, to a channel that blocks. */
  void writeLines(Page page, WritableByteChannel channel) throws IOException {
    for (Iterator<Parcel> rest = parcels.iterator(); rest.hasNext(); ) {
      page.clear();
      for (boolean room = true; room && rest.hasNext(); ) {
        room = page.add(rest.next());
      }
      write(page.text(), channel);
    }
  }

  /** Writes the input of {@link #AWK} for one of the outboxes. */
  void writeSteps(Outbox outbox, WritableByteChannel channel) throws IOException {
    StringBuilder steps = new StringBuilder();
    int at = -1;
    for (Parcel parcel : outbox.parcels()) {
      int from = at;
      while (at < 0 || parcels.get(at).number < parcel.number) {
        at++;
      }
      steps.append(at - from).append(from < 0 ? " " + outbox.begun() : "").append('\n');
    }
    write(US_ASCII.encode(steps.toString()), channel);
  }

  private static void write(ByteBuffer bytes, WritableByteChannel channel) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }
}
