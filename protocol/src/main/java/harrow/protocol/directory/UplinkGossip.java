package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import org.jspecify.annotations.Nullable;

/**
 * Shares what one node has learned of the uplink with the rest of its site (D6), as RFC 9040 does
 * between connections. A node that takes over as a head then need not overflow it to find out. The
 * site holds one register, of which the last writer wins.
 */
public final class UplinkGossip {
  /** A capacity is news when it is out by this factor. */
  private static final double CHANGE = 1.25;

  /** Longer than any congestion is remembered. */
  private static final long FOR_EVER_US = 3600 * SECOND;

  /** Whatever a neighbour claims, what we pass on must be a number that the wire can carry. */
  private static final long MAX_VERSION = (1L << 56) - 1;

  private static final long MAX_CAPACITY = 1L << 32;

  private final Station station;
  private final Links links;
  private final UplinkController controller;
  private long version;
  private double capacity;
  private long congestedUs = LONG_AGO;

  /** The most that is declared, or that packet trains have shown (L18). It is 0 until any begin. */
  private long expected;

  private boolean wasLimited;
  private long toldUs = LONG_AGO;

  public UplinkGossip(Station station, Links links) {
    this.station = station;
    this.links = links;
    controller = links.budget().controller;
    capacity = controller.capacity();
  }

  public void poll() {
    if (wasLimited && !controller.isLimited()) {
      forgetTrains();
    }
    wasLimited = controller.isLimited();
    links.trains.poll();
    UplinkRate own = controller.expected();
    if ((own.isKnown() || links.trains.hasBegun())
        && (long) own.bytesPerSecond() > expected
        && own.source() != UplinkRate.Source.REMEMBERED) {
      expected = (long) own.bytesPerSecond();
      flood(null);
    }
    double ratio = controller.capacity() / capacity;
    boolean news =
        ratio > CHANGE
            || ratio < 1 / CHANGE
            || controller.congestedUs() - congestedUs > Promised.SPLIT_US;
    if (news && station.agenda.due(toldUs + Promised.FADE_US)) {
      version = Math.min(version + 1, MAX_VERSION);
      capacity = Math.floor(controller.capacity());
      congestedUs = controller.congestedUs();
      flood(null);
    }
  }

  /** The device may have written the register, and nothing shows who did. So all start again. */
  public void onRevocation() {
    version = 0;
    forgetTrains();
    controller.doubt();
  }

  private void forgetTrains() {
    expected = 0;
    links.trains.startOver();
  }

  public void onDistance(Link link) {
    if ((version > 0 || expected > 0) && !link.isFar()) {
      register().sendTo(link);
    }
  }

  public void onNews(Link from, UplinkNews news) {
    if (from.speaksForSite() && Math.min(news.expected(), MAX_CAPACITY) > expected * CHANGE) {
      expected = Math.min(news.expected(), MAX_CAPACITY);
      links.trains.standDown();
      if (expected > Promised.LEAST_UPLINK_RATE) {
        controller.expect(new UplinkRate(expected, UplinkRate.Source.MEASURED));
      }
      flood(from);
    }
    long claimed = Math.min(news.capacity(), MAX_CAPACITY);
    boolean later = news.version() == version ? claimed > capacity : news.version() > version;
    if (later && from.speaksForSite()) {
      version = news.version();
      capacity = claimed;
      controller.adopt(station.nowUs(), capacity, station.nowUs() - news.calmUs());
      congestedUs = Math.max(congestedUs, station.nowUs() - news.calmUs());
      flood(from);
    }
  }

  private void flood(@Nullable Link source) {
    toldUs = station.nowUs();
    links.gossipersBut(source).forEach(register()::postTo);
  }

  private UplinkNews register() {
    return new UplinkNews(
        version, (long) capacity, Math.min(FOR_EVER_US, station.nowUs() - congestedUs), expected);
  }
}
