package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the path to a peer is as wide as a local network, and so crosses no thin uplink
 * (D12). Three packet trains must each arrive at an ample rate. They grow, so that a thin path
 * carries only the first.
 */
public final class WidthProbe {
  /** Bytes a second. With the allowance for jitter, a path of under 4 Mbit/s cannot pass. */
  private static final int RATE = 1_100_000;

  private static final int GROWTH = 4;
  private static final int FIRST_PACKETS = Train.MOST_PACKETS / GROWTH / GROWTH;

  /** A failure may be a loss, so it tries again soon, and in the end once in eight minutes. */
  private static final long FIRST_RETRY_US = Promised.FADE_US / 4;

  private static final int MAX_DOUBLINGS = 12;

  private final Agenda agenda;
  private @Nullable Train train;
  private long nextUs = LONG_AGO;
  private int failures;
  private boolean throughInTime;

  WidthProbe(Agenda agenda) {
    this.agenda = agenda;
  }

  /** Tests that link, unless a test is under way or has lately failed. */
  public void begin(Link link) {
    if (train == null && agenda.due(nextUs)) {
      send(link, FIRST_PACKETS);
    }
  }

  /** Returns the link that has just passed, if any. */
  public @Nullable Link poll() {
    if (!(train instanceof Train last)) {
      return null;
    }
    if (!throughInTime && agenda.due(dueUs(last))) {
      train = null;
      // If the peer is gone, another should be tried next.
      last.link().probe();
      nextUs = agenda.nowUs() + (FIRST_RETRY_US << failures);
      failures = Math.min(failures + 1, MAX_DOUBLINGS);
    } else if (throughInTime) {
      train = null;
      if (last.packets() == Train.MOST_PACKETS) {
        failures = 0;
        return last.link();
      }
      send(last.link(), GROWTH * last.packets());
    }
    return null;
  }

  /** That link's peer has said how many padded packets it has had. */
  void onCount(Link link) {
    if (train != null
        && train.link() == link
        && train.isThrough(train.counted())
        && agenda.nowUs() - agenda.waitUs() < dueUs(train)) {
      throughInTime = true;
      agenda.soon();
    }
  }

  private void send(Link link, int packets) {
    throughInTime = false;
    train = Train.send(link, agenda.nowUs(), packets);
    if (train != null) {
      agenda.wakeAt(dueUs(train));
    }
  }

  private static long dueUs(Train train) {
    double bytes = train.packets() * Train.PACKET_BYTES;
    return train.sentUs()
        + train.link().minRttUs()
        + PathEstimator.JITTER_US
        + (long) (bytes * SECOND / RATE);
  }
}
