package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether the path to a peer keeps clear of this node's bottleneck (D12), by up to three
 * packet trains. They grow, so that a thin path carries only the first.
 *
 * <p>A path passes if it is as wide as a local network. A thinner one passes if its train overtakes
 * one that has just left for another site, which it cannot do through the same uplink.
 */
public final class WidthProbe {
  /** What a test has shown. */
  public enum Verdict {
    WIDE,
    WIDER_THAN_UPLINK,
    FAILED
  }

  /** Bytes a second. With the allowance for jitter, a path of under 4 Mbit/s is not wide. */
  private static final int RATE = 1_100_000;

  private static final int GROWTH = 4;
  private static final int FIRST_PACKETS = Train.MOST_PACKETS / GROWTH / GROWTH;

  /** After a train that took longer, the next would hold the path for more than a fade. */
  private static final long SHORT_US = Promised.FADE_US / GROWTH + 25 * MS;

  private final Agenda agenda;
  private @Nullable TrainTimes tested;
  private @Nullable TrainTimes outward;

  WidthProbe(Agenda agenda) {
    this.agenda = agenda;
  }

  /**
   * Tests that link.
   *
   * @param wayOut a link to another site, if the two are to be compared
   */
  public void begin(Link link, @Nullable Link wayOut) {
    send(link, wayOut, FIRST_PACKETS);
  }

  /** Returns the verdict of the test that was begun, or null while that goes on. */
  public @Nullable Verdict poll() {
    if (!(tested instanceof TrainTimes near)) {
      return Verdict.FAILED;
    }
    Link link = near.train.link();
    int packets = near.train.packets();
    long wideUs = PathEstimator.JITTER_US + packets * Train.PACKET_BYTES * SECOND / RATE;
    // A link that is near already is tested because it queues.
    boolean queues = !link.isFar();
    if (!isOver(near, queues || outward != null ? Promised.DEEPEST_QUEUE_US : wideUs)
        || (outward != null && !isOver(outward, Promised.DEEPEST_QUEUE_US))) {
      return null;
    } else if (!near.isThrough()) {
      return Verdict.FAILED;
    }
    long tookUs = queues ? near.spreadUs() : near.tookUs();
    if (outward != null && outward.steadySpreadUs() > tookUs + PathEstimator.JITTER_US) {
      return Verdict.WIDER_THAN_UPLINK;
    }
    Link wayOut = outward != null && outward.isThrough() ? outward.train.link() : null;
    if (packets == Train.MOST_PACKETS || tookUs >= (wayOut == null ? wideUs : SHORT_US)) {
      return tookUs < wideUs ? Verdict.WIDE : Verdict.FAILED;
    }
    send(link, wayOut, GROWTH * packets);
    return poll();
  }

  private boolean isOver(TrainTimes times, long allowedUs) {
    return times.isThrough() || agenda.due(times.earliestUs() + allowedUs);
  }

  /** That link's peer has said how many padded packets it has had. */
  void onCount(Link link) {
    count(tested, link);
    count(outward, link);
  }

  private void count(@Nullable TrainTimes times, Link link) {
    if (times != null
        && times.onCount(link, agenda.nowUs() - agenda.waitUs())
        && times.isThrough()) {
      agenda.soon();
    }
  }

  private void send(Link link, @Nullable Link wayOut, int packets) {
    outward = wayOut == null ? null : send(wayOut, packets);
    tested = send(link, packets);
  }

  private @Nullable TrainTimes send(Link link, int packets) {
    return Train.send(link, agenda.nowUs(), packets) instanceof Train train
        ? new TrainTimes(train)
        : null;
  }
}
