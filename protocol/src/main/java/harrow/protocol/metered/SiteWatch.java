package harrow.protocol.metered;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.InReach;
import harrow.protocol.frame.NodeFrame.Sentry;
import harrow.protocol.frame.NodeFrame.WatchSites;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.service.Service;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets one link between two sites beat for all, if either site is metered (M2). Each site has a
 * sentry. A link lies dormant while the chain from this node, through both sentries, to the peer is
 * whole, and probes its peer as soon as that breaks. Sentries never give a verdict.
 */
public final class SiteWatch implements Service {
  private final Station station;
  private final Links links;
  private final SentryDuty duty;
  private final Announcements said = new Announcements();

  /** The metered links whose peers have answered. A node that has none does nothing here. */
  private final Set<Link> metered = new LinkedHashSet<>();

  /** The sentry that each far peer has named. */
  private final Map<Link, Contact> farSentries = new HashMap<>();

  /** Those of them that stand for a watched link, by name. */
  private final Map<String, Contact> needed = new TreeMap<>();

  /** Whom this site's sentry vouches for, by the name of their own. */
  private final Map<String, List<String>> inReach = new HashMap<>();

  /** Null if it is this node. */
  private @Nullable Link sentry;

  private long electedUs = Agenda.LONG_AGO;

  public SiteWatch(Station station, Links links) {
    this.station = station;
    this.links = links;
    duty = new SentryDuty(station, links);
  }

  @Override
  public void onAnswer(Link link) {
    if (joinsSites(link)) {
      metered.add(link);
    }
  }

  @Override
  public void onDistance(Link link) {
    onAnswer(link);
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    switch (frame) {
      case Sentry named when joinsSites(from) -> farSentries.put(from, named.sentry());
      case Sentry named when from.speaksForSite() -> consider(named.sentry());
      case WatchSites request when !from.isBystander() -> duty.onRequest(from, request);
      case InReach report when joinsSites(from) -> duty.onReport(from, report);
      case InReach report when from == sentry && needed.containsKey(report.sentry()) ->
          inReach.put(report.sentry(), report.names());
      default -> {}
    }
  }

  /** Another's sentry becomes this node's too, once a link has shown it to be near. */
  private void consider(Contact other) {
    if (other.name().compareTo(sentryContact().name()) < 0 && links.hasRoomFor(other)) {
      links.to(other).probe();
    }
  }

  @Override
  public void onReset(Link link) {
    duty.onReset(link);
    said.forget(link);
    farSentries.remove(link);
    link.setVouchedFor(false);
    if (link == sentry) {
      inReach.clear();
      electedUs = Agenda.LONG_AGO;
    }
  }

  @Override
  public void poll() {
    if (metered.isEmpty() && duty.isIdle()) {
      return;
    }
    List<Link> watched =
        metered.stream()
            .filter(link -> joinsSites(link) && link.isWatched() && !link.isDown())
            .toList();
    if (station.nowUs() - electedUs >= Agenda.SECOND) {
      elect(!watched.isEmpty());
    }
    needed.clear();
    for (Link link : watched) {
      said.tell(link, "sentry", new Sentry(sentryContact()));
      if (farSentries.get(link) instanceof Contact theirs
          && !(sentry == null && theirs.name().equals(link.name()))
          && needed.size() < WatchSites.MOST) {
        needed.putIfAbsent(theirs.name(), theirs);
      }
    }
    inReach.keySet().retainAll(needed.keySet());
    List<Contact> sentries = List.copyOf(needed.values());
    duty.poll(sentry == null ? sentries : List.of());
    if (sentry != null) {
      sentry.watch(sentry.longRttUs());
      said.tell(sentry, "sites", new WatchSites(sentries));
    }
    metered.forEach(link -> link.setVouchedFor(isVouchedFor(link)));
  }

  /**
   * The sentry is the near peer with the least name, unless this node's is less or it needs none.
   */
  private void elect(boolean wanted) {
    electedUs = station.nowUs();
    List<Link> near =
        wanted ? links.nearbyBut(null).stream().filter(Link::speaksForSite).toList() : List.of();
    Link best =
        near.stream()
            .min(Comparator.comparing(Link::name))
            .filter(link -> link.name().compareTo(station.contact().name()) < 0)
            .orElse(null);
    if (best != sentry) {
      if (sentry != null && sentry.isInUse()) {
        said.tell(sentry, "sites", new WatchSites(List.of()));
      }
      inReach.clear();
      sentry = best;
    }
    near.forEach(link -> said.tell(link, "sentry", new Sentry(sentryContact())));
  }

  /** One that is near only by vote beats as seldom as a metered one, but may lead to a sentry. */
  private static boolean joinsSites(Link link) {
    return link.isMetered() && link.isFar();
  }

  private Contact sentryContact() {
    return sentry == null ? station.contact() : sentry.contact();
  }

  private boolean isVouchedFor(Link link) {
    if (!joinsSites(link)
        || duty.watches(link)
        || !(farSentries.get(link) instanceof Contact theirs)) {
      return false;
    }
    return sentry == null
        ? duty.inReachOf(theirs.name()).contains(link.name())
        : sentry.isLively() && inReach.getOrDefault(theirs.name(), List.of()).contains(link.name());
  }
}
