package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Fan;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;

/**
 * Corrects the ideal parent where the view's list of sites is out of date (D5), so that each uplink
 * still carries one copy of a message. Sites change between views: a cold node may find its own
 * only after the roll call, and what was listed as one may prove to be several.
 */
final class Neighbourhood {
  private static final long RECHECK_US = 3 * Promised.HEAL_US;

  private final Station station;
  private final Links links;
  private long viewUs;
  private long lookedUs = LONG_AGO;
  private long checkedUs = LONG_AGO;

  Neighbourhood(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  void onView() {
    viewUs = station.nowUs();
  }

  /** Whether it is time for another look. */
  boolean isDue() {
    return station.nowUs() - lookedUs >= Promised.FADE_US;
  }

  /** Whom to hang from, if the list says that one. */
  Member insteadOf(Member listed, Shape shape) {
    lookedUs = station.nowUs();
    boolean listedTogether = Rank.sameSite(listed.rank(), shape.me().rank());
    if (listedTogether && !hasPartedFrom(listed)) {
      return listed;
    }
    for (Member better : shape.betters()) {
      if (links.find(better.name()) instanceof Link link && Links.isNearby(link)) {
        return better;
      }
    }
    return listedTogether ? shape.parentOfSite(Fan.WIDE) : listed;
  }

  /** One slow link does not divide a site. One that has turned far begins an election. */
  private boolean hasPartedFrom(Member listed) {
    if (station.dividedUs < viewUs - Promised.SPLIT_US
        || !(links.find(listed.name()) instanceof Link link)
        || !link.isFar()
        || !link.distance().isKnown()) {
      return false;
    }
    if (!link.isMetered() && station.nowUs() - checkedUs > RECHECK_US) {
      // Nothing else may measure it any more.
      checkedUs = station.nowUs();
      link.probeAtLeisure();
    }
    return true;
  }
}
