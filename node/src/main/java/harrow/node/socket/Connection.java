package harrow.node.socket;

import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** One client's stream. */
final class Connection implements Outlet, Lines.Sink {
  /** A pipe into socat ends its input at once, and still wants to hear how its sends went. */
  private static final long LINGER_US = 5_000_000;

  private static final int BULK_BYTES = 2 << 10;

  private final SocketChannel channel;
  private final SelectionKey key;
  private final Switchboard switchboard;
  private final Lines lines;
  private final Outbox outbox;
  private final Session session;
  private boolean inputEnded;
  private boolean broken;
  private boolean blocked;
  private long nowUs;
  private long servedBytes;
  private long closeByUs = Long.MAX_VALUE;

  Connection(
      SocketChannel channel, Selector selector, Switchboard switchboard, Budget budget, Page page)
      throws IOException {
    this.channel = channel;
    this.switchboard = switchboard;
    key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    lines = new Lines(budget, this);
    outbox = new Outbox(budget, page);
    outbox.add(new Notice.Hello());
    session = switchboard.connect(this);
  }

  @Override
  public void tell(Notice notice) {
    outbox.add(notice);
  }

  @Override
  public long backlogBytes() {
    return outbox.bytes();
  }

  @Override
  public long allowanceBytes() {
    return outbox.allowance();
  }

  /** A small allowance must not run out merely because much has come in one cycle. */
  @Override
  public boolean hasRoom() {
    if (outbox.bytes() >= outbox.allowance()) {
      drain();
    }
    return outbox.bytes() < outbox.allowance();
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
    this.nowUs = nowUs;
    blocked &= !key.isWritable();
    try {
      if (key.isReadable() && isListening() && !lines.read(channel)) {
        inputEnded = true;
        closeByUs = nowUs + LINGER_US;
      }
      lines.serve(this::hasRoom);
    } catch (IOException _) {
      broken = true;
    }
  }

  /** Writes what the socket takes. A client that asks without reading is no longer heard. */
  void flush() {
    if (!blocked) {
      drain();
    }
    // Requests that wait for room are served when the socket next has some.
    boolean wantsRoom = blocked || lines.isWaiting();
    key.interestOps(
        (isListening() ? SelectionKey.OP_READ : 0) | (wantsRoom ? SelectionKey.OP_WRITE : 0));
  }

  private boolean isListening() {
    return !inputEnded && !lines.isWaiting();
  }

  private void drain() {
    try {
      outbox.drainTo(channel);
    } catch (IOException _) {
      broken = true;
    }
    blocked = outbox.bytes() > 0;
  }

  boolean isOver(long nowUs) {
    return broken
        || nowUs >= closeByUs
        || (inputEnded && outbox.bytes() == 0 && !session.awaitsOutcomes());
  }

  void close(long nowUs) throws IOException {
    switchboard.disconnect(nowUs, session);
    outbox.discard();
    lines.discard();
    channel.close();
  }

  @Override
  public void cut(byte[] start, int length, String reason) {
    servedBytes += length;
    tell(RequestParser.cutShort(start, length, reason));
  }

  @Override
  public void line(byte[] line, int offset, int length) {
    servedBytes += length;
    try {
      switchboard.handle(nowUs, session, RequestParser.parse(line, offset, length));
    } catch (BadRequest bad) {
      tell(bad.answer());
    }
  }
}
