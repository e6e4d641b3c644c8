package harrow.node.socket;

import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Pace;
import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** One client's stream. */
final class Connection implements Outlet {
  /** A pipe into socat ends its input at once, and still wants to hear how its sends went. */
  private static final long LINGER_US = 5_000_000;

  private static final int BULK_BYTES = 2 << 10;

  private final SocketChannel channel;
  private final SelectionKey key;
  private final Switchboard switchboard;
  private final Lines lines = new Lines();
  private final Outbox outbox = new Outbox();
  private final NoticeWriter writer;
  private final Session session;
  private boolean inputEnded;
  private boolean broken;
  private boolean blocked;
  private long servedBytes;
  private long closeByUs = Long.MAX_VALUE;

  Connection(SocketChannel channel, Selector selector, Switchboard switchboard, Self self)
      throws IOException {
    this.channel = channel;
    this.switchboard = switchboard;
    key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    writer = new NoticeWriter(outbox, self);
    session = switchboard.connect(this);
  }

  @Override
  public void tell(Notice notice) {
    try {
      writer.write(notice);
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory", e);
    }
  }

  @Override
  public long backlogBytes() {
    return outbox.size();
  }

  long memoryBytes() {
    return outbox.size() + lines.capacity();
  }

  /** Whether it moves so much that a few milliseconds without attention would slow it. */
  boolean isBusy() {
    boolean bulk = servedBytes > BULK_BYTES;
    servedBytes = 0;
    return bulk || blocked;
  }

  long closeByUs() {
    return closeByUs;
  }

  void onReady(long nowUs) {
    blocked &= !key.isWritable();
    if (!key.isReadable() || inputEnded) {
      return;
    }
    try {
      if (!lines.read(channel, (line, at, size, whole) -> serve(nowUs, line, at, size, whole))) {
        inputEnded = true;
        closeByUs = nowUs + LINGER_US;
      }
    } catch (IOException _) {
      broken = true;
    }
  }

  /** Writes what the socket takes. A client that asks without reading is no longer heard. */
  void flush() {
    try {
      if (!blocked) {
        outbox.drainTo(channel);
      }
    } catch (IOException _) {
      broken = true;
    }
    blocked = outbox.size() > 0;
    boolean listening = !inputEnded && outbox.size() < Pace.LIMIT_BYTES;
    key.interestOps((listening ? SelectionKey.OP_READ : 0) | (blocked ? SelectionKey.OP_WRITE : 0));
  }

  boolean isOver(long nowUs) {
    return broken
        || nowUs >= closeByUs
        || (inputEnded && outbox.size() == 0 && !session.awaitsOutcomes());
  }

  void close(long nowUs) throws IOException {
    switchboard.disconnect(nowUs, session);
    channel.close();
  }

  private void serve(long nowUs, byte[] line, int offset, int length, boolean whole) {
    servedBytes += length;
    if (!whole) {
      tell(RequestParser.tooLong(line, offset, length));
      return;
    }
    try {
      switchboard.handle(nowUs, session, RequestParser.parse(line, offset, length));
    } catch (BadRequest bad) {
      tell(bad.answer());
    }
  }
}
