package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.TreeFrame.Nudge;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Wakes members who may be orphans without knowing it, because their links are idle, and notes
 * which of them are alive, so that a roll call does not leave them behind (T9).
 */
public final class Muster {
  private static final long LIFE_US = 2 * SECOND;
  private static final long PATIENCE_US = 1200 * MS;
  private static final long KNOCK_GAP_US = 250 * MS;
  private static final int KNOCKS = 2;

  private static final class Summons {
    final Link link;
    final long atUs;
    long answeredUs = LONG_AGO;
    int knocks = 1;

    Summons(Link link, long atUs) {
      this.link = link;
      this.atUs = atUs;
    }
  }

  private final Station station;
  private final Links links;
  private final String group;
  private final List<Summons> summonses = new ArrayList<>();

  public Muster(Station station, Links links, String group) {
    this.station = station;
    this.links = links;
    this.group = group;
  }

  /** Asking again for the same member costs nothing. */
  public void summon(Member member) {
    Link link = links.to(member.contact());
    for (Summons summons : summonses) {
      if (summons.link == link) {
        return;
      }
    }
    summonses.add(new Summons(link, station.nowUs()));
    link.knock();
  }

  /** The root is the best that this member seems to reach. */
  public void poll(long root) {
    if (summonses.isEmpty()) {
      return;
    }
    summonses.removeIf(
        summons -> station.nowUs() - summons.atUs > LIFE_US + 3 * summons.link.roundTripUs());
    for (Summons summons : summonses) {
      if (summons.answeredUs == LONG_AGO && summons.link.hasAnsweredKnock(summons.atUs)) {
        summons.answeredUs = station.nowUs();
        new Nudge(group, root).sendTo(summons.link);
      } else if (summons.answeredUs == LONG_AGO
          && summons.knocks < KNOCKS
          && station.agenda.due(summons.atUs + summons.knocks * KNOCK_GAP_US)) {
        summons.knocks++;
        summons.link.knock();
      }
    }
  }

  /** Whether someone who may be alive and is not yet in the tree is still worth waiting for. */
  public boolean awaits(Predicate<Link> absent, long roundTripUs) {
    for (Summons summons : summonses) {
      long untilUs =
          summons.answeredUs == LONG_AGO
              ? summons.atUs + roundTripUs * 3 / 2
              : summons.answeredUs + PATIENCE_US + 2 * summons.link.roundTripUs();
      if (absent.test(summons.link) && !station.agenda.due(untilUs)) {
        return true;
      }
    }
    return false;
  }

  public void dismiss() {
    summonses.clear();
  }
}
