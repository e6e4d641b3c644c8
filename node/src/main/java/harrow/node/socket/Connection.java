package harrow.node.socket;

import harrow.node.clients.KeptRequest;
import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Request;
import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import harrow.protocol.api.Result;
import java.io.IOException;
import java.nio.channels.ByteChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One client's stream. */
final class Connection implements Outlet, Lines.Sink {
  /** A pipe into socat ends its input at once, and still wants to hear how its sends went. */
  private static final long LINGER_US = 5_000_000;

  /**
   * A stopping node that has no {@link Heir} gives up on a client whose socket has taken nothing
   * for this long. The kernel makes room up to 72 KiB at a time, so this is what a reader of 2 kB a
   * second needs.
   */
  static final long STALL_US = 40_000_000;

  /**
   * The node itself serves any client for this long from the signal. It is within a leave's 5 s.
   */
  private static final long GRACE_US = 4_000_000;

  /** A backlog is handed over this long after the signal, which leaves time to write it out. */
  private static final long HANDOVER_US = 3_000_000;

  /** For a consumer to finish the kept message that it has in hand when its node has stopped. */
  private static final long LAST_ACK_US = 2_000_000;

  /** A client that is behind is looked at this often, so a much longer gap is the node's doing. */
  private static final long LOOK_US = 10_000;

  private static final int BULK_BYTES = 2 << 10;

  /** A little more than a socket holds, unless its client has enlarged it. */
  private static final int SOCKET_BYTES = 256 << 10;

  /** Twice the most that Linux lets a client enlarge it to by default. */
  private static final int LARGEST_SOCKET_BYTES = 4 * SOCKET_BYTES;

  private final SocketChannel channel;
  private final ByteChannel stream;
  private final SelectionKey key;
  private final Switchboard switchboard;
  private final Lines lines;
  private final Outbox outbox;
  private final Session session;
  private final Respite respite = new Respite();
  private int refusals;
  private boolean inputEnded;

  /** A long log outlasts the linger, for as long as the client reads on. */
  private boolean listsToTheEnd;

  private boolean broken;
  private boolean takesOnlyAcks;
  private boolean blocked;
  private long nowUs;
  private long servedBytes;
  private long closeByUs = Long.MAX_VALUE;
  private boolean finishing;
  private boolean hasAnsweredAll;
  private boolean handedOver;
  private boolean readOn;

  /** What is left of the backlog with which it began to finish. Later answers prolong nothing. */
  private long owedBytes = Long.MAX_VALUE;

  private long stalledAtUs;
  private long graceEndsUs;
  private long acksEndUs;
  private long handOverAtUs = Long.MAX_VALUE;

  Connection(
      long nowUs,
      SocketChannel channel,
      Selector selector,
      Switchboard switchboard,
      Budget budget,
      Page page)
      throws IOException {
    this.channel = channel;
    stream = NativeChannel.over(channel, page.stage);
    this.switchboard = switchboard;
    key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    lines = new Lines(budget, this);
    outbox = new Outbox(budget, page);
    outbox.add(new Notice.Hello(nowUs / 1000));
    session = switchboard.connect(this);
  }

  @Override
  public void tell(Notice notice) {
    outbox.add(notice);
    if (notice instanceof Notice.Outcome outcome && outcome.result() instanceof Result.Refused) {
      refusals++;
    }
  }

  @Override
  public long backlogBytes() {
    return outbox.bytes();
  }

  @Override
  public boolean hasHungUp() {
    return broken || inputEnded || (stream instanceof NativeChannel direct && direct.isBroken());
  }

  @Override
  public long allowanceBytes() {
    return outbox.allowance();
  }

  @Override
  public boolean canHold(long bytes) {
    return outbox.canHold(bytes);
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

  /** Listens again if a respite is over, and returns when to be looked at next. */
  long tend(long nowUs) {
    this.nowUs = nowUs;
    showInterest();
    boolean watched = finishing || session.isOnTrial(nowUs);
    long nextUs = watched ? Math.min(closeByUs, nowUs + LOOK_US) : closeByUs;
    return respite.endsUs() > nowUs ? Math.min(nextUs, respite.endsUs()) : nextUs;
  }

  /** The node has so many clients in all. */
  void onReady(long nowUs, int clients) {
    long untilBytes = servedBytes + arrearsBytes(nowUs, clients);
    if (blocked && key.isWritable()) {
      credit(nowUs);
    }
    this.nowUs = nowUs;
    blocked &= !key.isWritable();
    try {
      refusals = 0;
      long beforeBytes;
      do {
        beforeBytes = servedBytes;
        if (key.isReadable() && isListening() && !lines.read(stream)) {
          inputEnded = true;
          closeByUs = nowUs + LINGER_US;
        }
        lines.serve(() -> hasRoom() && !session.awaitsDisk());
      } while (servedBytes > beforeBytes && servedBytes < untilBytes);
      respite.refused(nowUs, refusals, switchboard.protocol().pressure());
    } catch (IOException _) {
      broken = true;
    }
  }

  /**
   * O12: how much to read beyond the usual turn. With one turn in each of a starved node's cycles,
   * requests would wait in the socket, where no hold runs out and nothing is refused.
   */
  private int arrearsBytes(long atUs, int clients) {
    if (respite.isOver(atUs)) {
      return SOCKET_BYTES;
    }
    boolean late = atUs - nowUs > ClientSocket.AWAY_US && switchboard.protocol().pressure() > 0;
    return late ? SOCKET_BYTES / clients : 0;
  }

  /** O12: the client has taken a socketful since the last cycle. */
  private void credit(long atUs) {
    // A node writes one socketful in a cycle, so a starved one falls behind the best of readers.
    if (atUs - nowUs > ClientSocket.AWAY_US) {
      session.excuse(atUs - nowUs);
    }
    // Its clients share its machine, and to put them out would add view changes to the load.
    if (switchboard.protocol().pressure() > 0) {
      session.lead(atUs);
    }
  }

  /** Writes what the socket takes. A client that asks without reading is no longer heard. */
  void flush() {
    // The selector speaks up only when most of a socketful has gone, which takes a slow reader
    // long.
    if (!blocked || finishing) {
      drain();
    }
    showInterest();
  }

  private void showInterest() {
    // Requests that wait for room are served when the socket next has some.
    boolean wantsRoom = blocked || (lines.isWaiting() && !session.awaitsDisk());
    key.interestOps(
        (isListening() ? SelectionKey.OP_READ : 0) | (wantsRoom ? SelectionKey.OP_WRITE : 0));
  }

  private boolean isListening() {
    return !inputEnded && !lines.isWaiting() && respite.endsUs() <= nowUs;
  }

  private void drain() {
    long beforeBytes = outbox.bytes();
    try {
      readOn |= outbox.drainTo(stream) && owedBytes > 0;
    } catch (IOException _) {
      broken = true;
    }
    blocked = outbox.bytes() > 0;
    owedBytes -= finishing ? beforeBytes - outbox.bytes() : 0;
  }

  /** The node has stopped, so the connection ends when the client has all that is queued. */
  void finish(long nowUs) {
    acksEndUs = Math.min(nowUs + LAST_ACK_US, graceEndsUs);
    finishing = true;
    answerWaiting();
    owedBytes = outbox.bytes();
    drain();
  }

  /** Answers all that waits in the socket, whatever the client's respite or its turn. */
  private void answerWaiting() {
    serveWaiting(this::hasRoom);
  }

  private void serveWaiting(BooleanSupplier wanted) {
    long untilBytes = servedBytes + LARGEST_SOCKET_BYTES;
    try {
      long beforeBytes;
      do {
        beforeBytes = servedBytes;
        inputEnded = inputEnded || (!lines.isWaiting() && !lines.read(stream));
        lines.serve(wanted);
      } while (servedBytes > beforeBytes && servedBytes < untilBytes);
    } catch (IOException _) {
      broken = true;
    }
  }

  /** The node has been told to stop. */
  void giveGrace(long nowUs) {
    graceEndsUs = nowUs + GRACE_US;
    stalledAtUs = Math.max(stalledAtUs, graceEndsUs);
    handOverAtUs = Math.min(handOverAtUs, nowUs + HANDOVER_US);
  }

  /** Returns its backlog once, when it is time to leave that to an {@link Heir}. */
  Optional<Heir.Share> due(long nowUs) {
    if (!finishing || broken || nowUs < handOverAtUs || outbox.bytes() == 0) {
      return Optional.empty();
    }
    handOverAtUs = Long.MAX_VALUE;
    answerWaiting();
    return Optional.of(new Heir.Share(channel, outbox, () -> handedOver = true));
  }

  /** Lets go of the socket if an heir has it, and returns whether one has. */
  boolean letGo() throws IOException {
    if (!handedOver) {
      return false;
    }
    // Closing a channel that is still registered would shut the socket down for the heir too.
    key.cancel();
    key.selector().selectNow(_ -> {});
    outbox.discard();
    return true;
  }

  boolean isOver(long nowUs) {
    if (!hasAnsweredAll && isServed(nowUs)) {
      // Each write of the client's now either fails, or is answered.
      hasAnsweredAll = true;
      Heir.refuseWrites(channel);
      answerWaiting();
      owedBytes = outbox.bytes();
      drain();
    }
    listsToTheEnd |= inputEnded && session.awaitsAnswers();
    if (readOn) {
      readOn = false;
      stalledAtUs = nowUs + STALL_US;
      closeByUs = listsToTheEnd ? stalledAtUs : closeByUs;
    }
    return broken
        || nowUs >= closeByUs
        || isServed(nowUs)
        || (finishing && nowUs >= stalledAtUs)
        || (inputEnded && outbox.bytes() == 0 && !session.isOwedAnAnswer());
  }

  boolean awaitsAcks(long nowUs) {
    return nowUs < acksEndUs && !inputEnded && session.owesAcks();
  }

  /** Whether a stopped node owes it nothing more. */
  private boolean isServed(long nowUs) {
    return finishing && outbox.bytes() == 0 && !awaitsAcks(nowUs);
  }

  void close(long nowUs) throws IOException {
    if (broken) {
      takeLastAcks();
    }
    switchboard.disconnect(nowUs, session);
    outbox.discard();
    lines.discard();
    channel.close();
  }

  /** A client may acknowledge and close, and a write to it fail, before that has been read. */
  private void takeLastAcks() {
    takesOnlyAcks = true;
    serveWaiting(() -> true);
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
      Request request = RequestParser.parse(line, offset, length);
      if (!takesOnlyAcks || request instanceof Request.ForStore(KeptRequest.Ack _)) {
        switchboard.handle(nowUs, session, request);
      }
    } catch (BadRequest bad) {
      tell(bad.answer());
    }
  }
}
