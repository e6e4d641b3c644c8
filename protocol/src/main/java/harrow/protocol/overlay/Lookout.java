package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.NodeFrame.Warning;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the first link to fall silent speak for all between the same two sites (L15). The others are
 * only probed sooner: each is given up, or not, on its own evidence.
 */
public final class Lookout {
  private static final long AGAIN_US = 2 * SECOND;

  private final Station station;
  private final Links links;

  /** Only sites that links lead to are listed. */
  private final Map<String, Long> checkedUs = new HashMap<>();

  public Lookout(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  public void onDoubt(Link doubted) {
    String site = doubted.contact().site();
    if (!site.equals(station.contact().site()) && check(site)) {
      for (Link link : links.watched()) {
        if (isLocal(link)) {
          new Warning(site).sendTo(link);
        }
      }
    }
  }

  public void onWarning(Link from, Warning warning) {
    if (isLocal(from)) {
      check(warning.site());
    }
  }

  /** Returns false if that has just been done. */
  private boolean check(String site) {
    checkedUs.values().removeIf(atUs -> station.nowUs() - atUs > AGAIN_US);
    if (checkedUs.containsKey(site)) {
      return false;
    }
    for (Link link : links.watched()) {
      if (link.contact().site().equals(site)) {
        checkedUs.put(site, station.nowUs());
        link.suspect();
      }
    }
    return true;
  }

  private boolean isLocal(Link link) {
    return link.contact().site().equals(station.contact().site());
  }
}
