package harrow.node.socket;

import harrow.node.clients.Notice;
import harrow.node.socket.Budget.Parcel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;

/**
 * Notices on their way to one client. They become JSON only as the socket takes them, so clients
 * share a message, and one that is stalled in the middle of a line holds no copy of it.
 */
final class Outbox {
  /** A queue never shrinks, so one that has been longer than this is replaced once it is empty. */
  private static final int USUAL_LENGTH = 1024;

  private final Budget budget;
  private final Page page;
  private ArrayDeque<Parcel> queue = new ArrayDeque<>();
  private boolean stretched;
  private long bytes;

  /** How much of the first notice's line has been written. */
  private int begun;

  Outbox(Budget budget, Page page) {
    this.budget = budget;
    this.page = page;
  }

  void add(Notice notice) {
    Parcel parcel = budget.hold(notice);
    queue.add(parcel);
    bytes += parcel.bytes();
    stretched |= queue.size() > USUAL_LENGTH;
  }

  long bytes() {
    return bytes;
  }

  long allowance() {
    return budget.allowance(bytes);
  }

  boolean canHold(long moreBytes) {
    return budget.canHold(moreBytes);
  }

  /** Writes as much as the channel takes, and returns whether that was anything. */
  boolean drainTo(WritableByteChannel channel) throws IOException {
    boolean wrote = false;
    for (boolean taken = true; taken && !queue.isEmpty(); ) {
      page.clear();
      for (Parcel parcel : queue) {
        if (!page.add(parcel)) {
          break;
        }
      }
      ByteBuffer text = page.text().position(begun);
      wrote |= channel.write(text) > 0;
      taken = !text.hasRemaining();
      int whole = page.linesBefore(text.position());
      begun = text.position() - page.startOf(whole);
      remove(whole);
    }
    return wrote;
  }

  Collection<Parcel> parcels() {
    return Collections.unmodifiableCollection(queue);
  }

  int begun() {
    return begun;
  }

  void discard() {
    remove(queue.size());
    begun = 0;
  }

  private void remove(int count) {
    for (int i = 0; i < count; i++) {
      Parcel parcel = queue.remove();
      bytes -= parcel.bytes();
      budget.release(parcel);
    }
    if (stretched && queue.isEmpty()) {
      queue = new ArrayDeque<>();
      stretched = false;
    }
  }
}
