package harrow.protocol.metered;

import harrow.protocol.frame.NodeFrame.InReach;
import harrow.protocol.frame.NodeFrame.WatchSites;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a site's sentry does (M2). It watches its clients over the local network and each far sentry
 * over one link, and passes on who is within reach whenever that changes.
 */
final class SentryDuty {
  private final Station station;
  private final Links links;

  /** The far sentries that each client needs. */
  private final Map<Link, List<Contact>> clients = new LinkedHashMap<>();

  /** Those of its own clients that each far sentry says are within its reach. */
  private final Map<Link, List<String>> reports = new HashMap<>();

  private final Announcements said = new Announcements();

  /** For each far sentry that is watched, the clients that need it and are within reach. */
  private Map<Link, List<String>> watched = Map.of();

  SentryDuty(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  void onRequest(Link client, WatchSites request) {
    // The client keeps only what is said of the sentries that it needs at the time.
    said.forget(client);
    if (request.sentries().isEmpty()) {
      clients.remove(client);
    } else {
      clients.put(client, request.sentries());
    }
  }

  void onReport(Link sentry, InReach report) {
    reports.put(sentry, report.names());
  }

  void onReset(Link link) {
    clients.remove(link);
    reports.remove(link);
    said.forget(link);
  }

  /** The node itself needs those far sentries. */
  void poll(List<Contact> own) {
    Map<Link, List<String>> before = watched;
    watched = new LinkedHashMap<>();
    String name = station.contact().name();
    own.forEach(sentry -> need(sentry).add(name));
    clients.forEach(this::serve);
    before.keySet().stream()
        .filter(sentry -> !watches(sentry) && sentry.isInUse())
        .forEach(sentry -> said.tell(sentry, name, new InReach(name, List.of())));
    watched.forEach((sentry, names) -> {
      sentry.watch(sentry.longRttUs());
      said.tell(sentry, name, new InReach(name, names.stream().limit(InReach.MOST).toList()));
    });
  }

  private void serve(Link client, List<Contact> sentries) {
    if (!client.speaksForSite()) {
      return;
    }
    client.watch(client.longRttUs());
    for (Contact sentry : sentries) {
      List<String> names = need(sentry);
      // Its verdict needs no round trip across the uplink, so there is time to wait for a
      // suspicion.
      if (client.isLively()) {
        names.add(client.name());
      }
      said.tell(client, sentry.name(), new InReach(sentry.name(), inReachOf(sentry.name())));
    }
  }

  private List<String> need(Contact sentry) {
    return links.hasRoomFor(sentry) && !sentry.name().equals(station.contact().name())
        ? watched.computeIfAbsent(links.to(sentry), _ -> new ArrayList<>())
        : new ArrayList<>();
  }

  List<String> inReachOf(String sentry) {
    return links.find(sentry) instanceof Link link && watches(link) && link.isSteady()
        ? reports.getOrDefault(link, List.of())
        : List.of();
  }

  /** Such a link speaks for others, so it must not lie dormant itself. */
  boolean watches(Link sentry) {
    return watched.containsKey(sentry);
  }

  boolean isIdle() {
    return clients.isEmpty() && watched.isEmpty();
  }
}
