package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Piece;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Comparator;
import java.util.List;

/**
 * Tells a group's neighbours to exchange around this node while its disk hangs (X7), and whoever
 * asks for its listing that there is none (H6). It runs on the driving thread, since the store's
 * own can then say nothing.
 */
public final class HungDisk {
  private static final long REPEAT_US = 10 * SECOND;

  /** A neighbour believes it for this long, or until the store itself speaks again. */
  static final long LEASE_US = 3 * REPEAT_US;

  /**
   * A hung store cannot end its detours. The other end parts from one whenever it hears from it,
   * and it is then made afresh. So within a view, each change of neighbours is answered later than
   * the last, beginning with this.
   */
  private static final long FIRST_GAP_US = 50 * MS;

  /** Detours bring new neighbours, so slow disks would otherwise warn each other for ever. */
  private static final int SLOW_WARNINGS_IN_VIEW = 5;

  private final String group;
  private final Replicas.Outputs outputs;
  private List<Neighbour> neighbours = List.of();
  private Bulk.View view = new Bulk.View(0, List.of());
  private long dueUs;
  private long sentUs;
  private long gapUs;
  private int slowWarnings;
  private long slowDueUs;

  public HungDisk(String group, Replicas.Outputs outputs) {
    this.group = group;
    this.outputs = outputs;
  }

  public void onView(Bulk.View latest) {
    gapUs = latest.id() == view.id() ? gapUs : 0;
    slowWarnings = latest.id() == view.id() ? slowWarnings : 0;
    view = latest;
  }

  public void onNeighbours(List<Neighbour> latest) {
    neighbours = latest;
    if (sentUs + gapUs < dueUs) {
      dueUs = sentUs + gapUs;
      gapUs = Math.clamp(2 * gapUs, FIRST_GAP_US, REPEAT_US);
    }
  }

  /**
   * A slow disk names a hub in its offers, but the first of a view is many syncs away. This is said
   * again each second, since a newcomer may not be listening yet. Returns when to look again.
   */
  public long warnOfSlowness(long nowUs) {
    if (neighbours.size() < 2 || slowWarnings == SLOW_WARNINGS_IN_VIEW) {
      return NEVER;
    }
    if (nowUs >= slowDueUs) {
      slowWarnings++;
      slowDueUs = nowUs + SECOND;
      nameHubs(1, true);
    }
    return slowDueUs;
  }

  /** Answers the piece if it asks this device for its listing. It takes any bytes at all. */
  public void declineListing(String self, long neighbour, byte[] piece) {
    if (!Piece.isOf(Piece.Topic.PRESSING_POLL, piece)) {
      return;
    }
    try {
      PollMessage poll = PollMessage.read(new Reader(Piece.read(piece).bytes()));
      if (poll.view() == view.id()
          && poll.asks(self, view.members())
          && poll.question() instanceof Listing.Question question
          && question.isOfListing()) {
        byte[] answer = new Writer(Long.BYTES).id(poll.id()).toBytes();
        outputs.send(
            group,
            neighbour,
            Piece.Topic.PRESSING_ANSWER.code(),
            Piece.cut(Piece.Topic.PRESSING_ANSWER, 0, answer));
        // An earlier build takes any answer for the end of the hang.
        dueUs = 0;
      }
    } catch (MalformedException _) {
      // The store counts it, once it has its turn.
    }
  }

  /** Whether it is an answer without a listing, which is no sign of a disk that works. */
  static boolean mayHaveSent(Piece piece) {
    return piece.topic() == Piece.Topic.PRESSING_ANSWER && piece.bytes().length == Long.BYTES;
  }

  /** Returns when to look again. */
  public long advance(long nowUs, boolean hangs) {
    if (!hangs || neighbours.isEmpty()) {
      dueUs = 0;
      gapUs = 0;
      return NEVER;
    }
    if (nowUs >= dueUs) {
      sentUs = nowUs;
      dueUs = nowUs + REPEAT_US;
      nameHubs(Offer.MAX_DETOURS, false);
    }
    return dueUs;
  }

  private void nameHubs(int most, boolean isOnlySlow) {
    List<Neighbour> hubs =
        neighbours.stream()
            .sorted(Comparator.comparing(Neighbour::way).thenComparingLong(Neighbour::id))
            .limit(most)
            .toList();
    byte[] message =
        new Writer(64).list(hubs, (hub, to) -> to.text(hub.name())).flag(isOnlySlow).toBytes();
    List<byte[]> pieces = Piece.cut(Piece.Topic.HUNG, 0, message);
    neighbours.forEach(each -> outputs.send(group, each.id(), Piece.Topic.HUNG.code(), pieces));
  }
}
