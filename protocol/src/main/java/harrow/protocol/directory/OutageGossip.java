package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.NodeFrame.OutageNews;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.liveness.Outage;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import org.jspecify.annotations.Nullable;

/**
 * Shares with the whole site how long its machines have lately frozen (D6), because a leaf has too
 * few links to learn that before a freeze costs a member. The outage that asks for the most
 * patience wins. It travels with its age, so passing it on never makes it last longer.
 */
public final class OutageGossip {
  /** An outage is news if it adds this much patience, which bounds how often anyone floods. */
  private static final long CHANGE_US = Promised.FADE_US / 5;

  private final Station station;
  private final Links links;
  private final NetworkHealth health;
  private Outage told = Outage.NONE;
  private long resumedUs = LONG_AGO;

  public OutageGossip(Station station, Links links) {
    this.station = station;
    this.links = links;
    health = links.nearHealth();
  }

  public void poll() {
    if (resumedUs != station.agenda.resumedUs()) {
      resumedUs = station.agenda.resumedUs();
      health.onFreeze(station.nowUs(), new Outage(station.agenda.pausedUs(), station.nowUs()));
    }
    floodIfNews(null);
  }

  public void onDistance(Link link) {
    if (!link.isFar() && told.allowanceUs(station.nowUs()) > Promised.FADE_US) {
      news().postTo(link);
    }
  }

  public void onNews(Link from, OutageNews news) {
    if (from.speaksForSite()) {
      health.onFreeze(station.nowUs(), new Outage(news.lengthUs(), station.nowUs() - news.ageUs()));
      floodIfNews(from);
    }
  }

  private void floodIfNews(@Nullable Link source) {
    long nowUs = station.nowUs();
    long knownUs = Math.max(Promised.FADE_US, told.allowanceUs(nowUs));
    if (health.worstOutage().allowanceUs(nowUs) > knownUs + CHANGE_US) {
      told = health.worstOutage();
      links.gossipersBut(source).forEach(news()::postTo);
    }
  }

  private OutageNews news() {
    return new OutageNews(told.lengthUs(), station.nowUs() - told.endedUs());
  }
}
