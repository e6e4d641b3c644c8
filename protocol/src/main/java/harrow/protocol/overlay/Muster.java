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
  private static final long PATIENCE_US = 900 * MS;

  private static final class Summons {
    final Link link;
    final long atUs;
    long answeredUs = LONG_AGO;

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

  public void poll() {
    if (summonses.isEmpty()) {
      return;
    }
    summonses.removeIf(
        summons -> station.nowUs() - summons.atUs > LIFE_US + 3 * summons.link.roundTripUs());
    for (Summons summons : summonses) {
      if (summons.answeredUs == LONG_AGO && summons.link.answeredSince(summons.atUs)) {
        summons.answeredUs = station.nowUs();
        new Nudge(group).sendTo(summons.link);
      }
    }
  }

  /** Whether someone who is alive and not yet in the tree is still worth waiting for. */
  public boolean awaits(Predicate<Link> absent) {
    for (Summons summons : summonses) {
      long untilUs = summons.answeredUs + PATIENCE_US + 2 * summons.link.roundTripUs();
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
