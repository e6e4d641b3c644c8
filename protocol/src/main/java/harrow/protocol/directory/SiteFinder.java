package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.NodeFrame.SiteName;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Station;
import java.util.Comparator;

/**
 * Finds the site of a node that was given no label (D5). Nodes that are joined by near links elect
 * a name by flooding the least of their own. A name that has been shared for a while is settled and
 * beats any that is not, so a site keeps its name when nodes come and go.
 *
 * <p>When a near link turns far, what was one site may now be two. Each end then begins an election
 * of a higher term, which spreads only as far as its near links do.
 */
public final class SiteFinder {
  /** Sorts after a label, so a labelled node names its site for those around it. */
  private static final String FOUND = "~";

  /** Thirty bits: among a thousand sites, two share a name one time in two thousand. */
  private static final int NAME_DIGITS = 6;

  private static final int RADIX = 32;

  private static final Comparator<SiteName> BEST_FIRST =
      Comparator.comparingLong((SiteName site) -> -site.term())
          .thenComparing(site -> !site.settled())
          .thenComparing(SiteName::name);

  private final Station station;
  private final Links links;
  private final String ownName;
  private long term;
  private long electAgainUs = NEVER;

  public SiteFinder(Station station, Links links) {
    this.station = station;
    this.links = links;
    String digits =
        "0".repeat(NAME_DIGITS) + Long.toString(Rank.ofNode(station.contact().name()), RADIX);
    ownName =
        station.label().isEmpty()
            ? FOUND + digits.substring(digits.length() - NAME_DIGITS)
            : station.label();
    station.foundIn(ownName);
  }

  /** A link has turned out to be near, or has ceased to be. */
  public void onDistance(Link link) {
    if (!link.isFar()) {
      mine().sendTo(link);
    } else if (station.nowUs() - station.dividedUs > Station.SITE_SETTLING_US) {
      elect();
    }
  }

  /** D12: guesses are given up one by one, and the first election spreads by those that remain. */
  void electAgainAt(long atUs) {
    electAgainUs = atUs;
  }

  void poll() {
    if (station.agenda.due(electAgainUs)) {
      electAgainUs = NEVER;
      elect();
    }
  }

  private void elect() {
    stand(Math.min(term + 1, Integer.MAX_VALUE));
    flood();
  }

  public void onName(Link from, SiteName theirs) {
    if (from.isBystander()) {
      return;
    }
    if (from.isFar() || theirs.name().isEmpty()) {
      // Our own samples may be behind the peer's. When they catch up we tell it, and it replies.
      from.probe();
      return;
    }
    SiteName before = mine();
    boolean agreed = theirs.term() == term && theirs.name().equals(before.name());
    if (!agreed && !from.hasJustAnswered()) {
      // An idle link may have been near long ago. The peer's reply shows whether it still is.
      before.postTo(from);
      return;
    }
    if (theirs.term() > term) {
      stand(theirs.term());
    }
    if (station.label().isEmpty() && BEST_FIRST.compare(theirs, mine()) < 0) {
      station.foundIn(theirs.name());
      station.siteSharedUs = theirs.settled() ? station.nowUs() - Station.SITE_SETTLING_US : NEVER;
    }
    station.siteSharedUs = Math.min(station.siteSharedUs, station.nowUs());
    if (term != before.term() || !mine().name().equals(before.name())) {
      flood();
    } else if (!agreed && BEST_FIRST.compare(before, theirs) < 0) {
      before.sendTo(from);
    }
  }

  private void stand(long newTerm) {
    term = newTerm;
    station.dividedUs = station.nowUs();
    station.siteSharedUs = NEVER;
    station.foundIn(ownName);
  }

  private SiteName mine() {
    return new SiteName(term, station.isSiteSettled(), station.contact().site());
  }

  private void flood() {
    links.nearbyBut(null).forEach(mine()::postTo);
  }
}
