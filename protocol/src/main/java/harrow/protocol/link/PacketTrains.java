package harrow.protocol.link;

import static harrow.protocol.link.Train.MOST_PACKETS;
import static harrow.protocol.link.Train.PACKET_BYTES;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether an uplink is ample before any traffic needs it (L18). It sends a far peer a
 * train of padded packets, and times their answers beyond the least round trip. Each train takes a
 * fifth of a second at the rate that the last one showed, so a thin uplink carries only the first,
 * which is four packets. One node does this for its site.
 *
 * <p>A shaper's token bucket passes short trains at once, however thin the uplink is. So the first
 * counts only if it is also the last, and a trial always goes on to its longest.
 */
public final class PacketTrains {
  private static final int FIRST_PACKETS = 4;

  /** The least round trip may be a handshake's, which took as long as so many packets do. */
  private static final int UNTIMED_PACKETS = 2;

  private static final long TRAIN_US = 200 * MS;

  /** Any shorter time is jitter. */
  private static final long RESOLUTION_US = 10 * MS;

  /** A cold or thin peer makes an uplink seem thinner, so a lower result is checked with others. */
  private static final double CONCLUSIVE_RATE = 1_500_000;

  private static final int TRIALS = 4;

  private final Links links;
  private final Station station;
  private final UplinkController controller;
  private @Nullable Train train;

  /** How many of its packets are known to have arrived, and how long the last of those took. */
  private int arrived;

  private long tookUs;
  private @Nullable Link peer;
  private int packets;
  private int trials;
  private long nextUs = NEVER;
  private boolean begun;
  private double lastResult;

  PacketTrains(Links links) {
    this.links = links;
    station = links.station;
    controller = links.uplink.budget.controller;
  }

  /** Whether this node has taken the task on, so that the rest of its site need not. */
  public boolean hasBegun() {
    return begun;
  }

  /** Another node of the site has. */
  public void standDown() {
    trials = hasBegun() ? trials : TRIALS;
  }

  /** What the site believes may rest on a lie. */
  public void startOver() {
    train = null;
    peer = null;
    trials = 0;
    begun = false;
    nextUs = NEVER;
  }

  public void poll() {
    if ((peer == null && (trials == TRIALS || isSettled())) || controller.isLimited()) {
      train = null;
      peer = null;
      return;
    }
    long nowUs = station.nowUs();
    if (nextUs == NEVER && links.uplink.busyLinks() > 0) {
      // A site's nodes may all start at once. The first to begin tells the others.
      nextUs = nowUs + SECOND + station.pick(1000) * 2 * MS;
    }
    if (!station.agenda.due(nextUs)) {
      return;
    }
    if (train != null && arrived >= FIRST_PACKETS) {
      // The rest overflowed a queue. A bucket without any queue would seem infinitely fast.
      conclude(shownOver(Math.max(tookUs, PathEstimator.JITTER_US)));
    }
    if (train != null || peer == null) {
      train = null;
      peer = trials < TRIALS && links.budget().hasSpare() ? choosePeer() : null;
      trials += peer == null ? 0 : 1;
      packets = FIRST_PACKETS;
    }
    nextUs = nowUs + (SECOND << trials);
    if (peer != null && Train.send(peer, nowUs, packets) instanceof Train sent) {
      begun = true;
      arrived = 0;
      train = sent;
    }
  }

  private boolean isSettled() {
    UplinkRate expected = controller.expected();
    // What is remembered is checked, since the node may have been moved.
    return expected.source() == UplinkRate.Source.DECLARED
        || (expected.source() == UplinkRate.Source.MEASURED
            && expected.bytesPerSecond() >= CONCLUSIVE_RATE);
  }

  /** A path that is slower than the promises allow may be so thin that one train would swamp it. */
  private static boolean hasRoom(Path path) {
    return path.peerGapUs() == 0 && path.estimator().smoothedRttUs() <= Promised.LONGEST_RTT_US;
  }

  /** Any of those with the best uplinks, so that the sites do not all choose the same. */
  private @Nullable Link choosePeer() {
    List<Link> fit =
        links.all().stream()
            .filter(link -> link.drawsOnBudget() && link.isLively() && hasRoom(link.path))
            .toList();
    // The closest may be on a slow local network, and not beyond the uplink at all.
    double meanUs = fit.stream().mapToLong(Link::minRttUs).average().orElse(0);
    fit = fit.stream().filter(link -> link.minRttUs() >= Math.min(meanUs / 4, 30 * MS)).toList();
    double best = fit.stream().mapToDouble(link -> link.path.peerRate()).max().orElse(0);
    fit = fit.stream().filter(link -> link.path.peerRate() >= best / 2).toList();
    return fit.isEmpty() ? null : fit.get(station.pick(fit.size()));
  }

  /** That link's peer has said how many padded packets it has had. A few may have been lost. */
  void onCount(Link link) {
    if (train == null || train.link() != link) {
      return;
    }
    int count = train.counted();
    if (count > arrived) {
      arrived = count;
      tookUs = station.nowUs() - station.agenda.waitUs() - train.sentUs() - link.minRttUs();
    }
    if (!train.isThrough(arrived)) {
      return;
    }
    double shown = shownOver(Math.max(tookUs, RESOLUTION_US));
    packets = (int) Math.min(MOST_PACKETS, shown * TRAIN_US / SECOND / PACKET_BYTES);
    if (packets > train.packets() + train.packets() / 5) {
      if (train.packets() > FIRST_PACKETS) {
        expect(shown);
      }
      nextUs = station.nowUs() + RESOLUTION_US + tookUs / 4;
      station.agenda.wakeAt(nextUs);
    } else {
      conclude(shown);
    }
    train = null;
  }

  private double shownOver(long timeUs) {
    return (arrived - UNTIMED_PACKETS) * PACKET_BYTES * (double) SECOND / timeUs;
  }

  /** The trial's last and longest train has shown that rate. */
  private void conclude(double shown) {
    expect(shown);
    // Two trials that agree have met a real bottleneck.
    boolean agrees =
        Math.abs(shown - lastResult) < lastResult / 8 && shown > 4 * Promised.LEAST_UPLINK_RATE;
    trials = agrees || tookUs > SECOND ? TRIALS : trials;
    lastResult = shown;
    peer = null;
  }

  private void expect(double shown) {
    UplinkRate before = controller.expected();
    if (shown > before.bytesPerSecond() || before.source() == UplinkRate.Source.REMEMBERED) {
      controller.expect(
          new UplinkRate(Math.max(shown, Promised.LEAST_UPLINK_RATE), UplinkRate.Source.MEASURED));
    }
  }
}
