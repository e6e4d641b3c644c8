package harrow.protocol.stability;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.link.Channel;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Sends a subtree's sums to one parent (A2). When the signers change, all that are not yet stable
 * go again. Those that wait for the same packet share a frame.
 */
public final class AckSender {
  /** As many as cost about what a packet's headers do. */
  private static final int MAX_REPEATED = 8;

  private final long view;
  private final Subtree subtree;
  private final Slack slack;
  private final Channel parent;
  private final BooleanSupplier congested;
  private int reviewed = -1;
  private boolean tellsRoom;
  private Signers signers = Signers.NOBODY;
  private long serial;
  private SumWindow unsent = new SumWindow();
  private long start;
  private long posted;
  private long taken;
  private ReceiptFrame.Room said = ReceiptFrame.Room.NONE;

  AckSender(long view, Subtree subtree, Slack slack, Channel parent, BooleanSupplier congested) {
    this.slack = slack;
    this.congested = congested;
    this.view = view;
    this.subtree = subtree;
    this.parent = parent;
  }

  public boolean isFor(long id) {
    return view == id;
  }

  /** Returns whether more is waiting than one frame takes. */
  public boolean poll() {
    if (reviewed != subtree.changes()) {
      review();
    }
    if (tellsRoom) {
      tellRoom(slack.isAmple(parent) ? slack.below() : ReceiptFrame.Room.NONE);
    }

    long acknowledged = subtree.acknowledged();
    if (acknowledged > posted) {
      start = subtree.start();
      unsent.dropUpTo(start);
      while (unsent.end() < Math.min(acknowledged, unsent.start() + Ack.MAX_SUMS)) {
        unsent.add(subtree.sumAt(unsent.end() + 1));
      }
      posted = unsent.end();
      StreamFrame.post(parent, view, Ack.class, this::take);
    }
    return posted < acknowledged;
  }

  private void review() {
    reviewed = subtree.changes();
    tellsRoom = slack.isAwaitedBy(parent);
    if (!signers.equals(subtree.signers())) {
      signers = subtree.signers();
      serial = subtree.nextSerial();
      unsent = new SumWindow();
      start = 0;
      posted = 0;
      taken = 0;
    }
  }

  private void tellRoom(ReceiptFrame.Room room) {
    if (room != said && !parent.isFlooded()) {
      said = room;
      new ReceiptFrame.Slack(view, room).sendTo(parent);
    }
  }

  /** A4: those receipts, less the sums that the parent has had from here already. */
  public Receipts abridge(Receipts receipts) {
    return receipts.view() == view && receipts.signers().equals(signers)
        ? receipts.after(taken)
        : receipts;
  }

  private Ack take() {
    long after = unsent.start();
    long[] sums = new long[(int) (unsent.end() - after)];
    Arrays.setAll(sums, i -> unsent.get(after + 1 + i));
    // They go once more with the next, so that one lost packet does not hold up all that follow.
    boolean repeats = parent.isFar() && !congested.getAsBoolean();
    unsent.dropUpTo(repeats ? Math.max(taken, unsent.end() - MAX_REPEATED) : unsent.end());
    taken = unsent.end();
    return new Ack(view, serial, signers, start, after, sums);
  }
}
