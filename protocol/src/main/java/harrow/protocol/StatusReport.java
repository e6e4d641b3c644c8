package harrow.protocol;

import harrow.crypto.Credential;
import harrow.protocol.api.Status;
import harrow.protocol.congestion.UplinkController;
import harrow.protocol.directory.Directory;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Probes;
import harrow.protocol.membership.Group;
import harrow.protocol.station.Station;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Gathers what {@code harrow status} shows. */
record StatusReport(
    Station station,
    Links links,
    Groups groups,
    Directory directory,
    Probes probes,
    Persistence persistence) {
  /** The informed are the peers that are known to have this node's revocations. */
  Status gather(
      boolean withGroups, boolean withPeers, List<String> informed, List<String> overruled) {
    UplinkController uplink = links.budget().controller;
    return new Status(
        new Status.Site(station.contact().site(), (long) uplink.capacity(), uplink.isLimited()),
        withGroups ? groups.all().stream().map(Group::status).toList() : List.of(),
        withPeers ? peers() : List.of(),
        directory.given(),
        station.twins.names(station.nowUs()),
        station.revocations.names(),
        station.revocations.generations(),
        reissued(),
        informed,
        station.counters.snapshot(),
        overruled);
  }

  private List<Status.Peer> peers() {
    return Stream.concat(
            links.status().stream().filter(peer -> !hasMoved(peer) && !isSpare(peer)),
            probes.aliases().stream())
        .toList();
  }

  /** Whether it is only another address of a name whose peer answers. */
  private boolean isSpare(Status.Peer peer) {
    return peer.name().isEmpty()
        && peer.reach() == Status.Reach.NO_ANSWER
        && directory.isSpare(peer.address());
  }

  /** Whether it is only the remembered address of a peer that has since been met at another. */
  private boolean hasMoved(Status.Peer peer) {
    return peer.name().isEmpty()
        && peer.reach() == Status.Reach.NO_ANSWER
        && persistence.rememberedAt(peer.address()) instanceof String name
        && links.find(name) instanceof Link link
        && link.credential() != null
        && !link.contact().address().equals(peer.address());
  }

  /** A replacement, or else a device that an authority with an old ledger failed to revoke. */
  private Map<String, Integer> reissued() {
    if (station.revocations.isEmpty()) {
      return Map.of();
    }
    Map<String, Integer> latest = new TreeMap<>();
    latest.put(station.identity.name(), station.identity.credential().generation());
    for (Link link : links.all()) {
      if (link.credential() instanceof Credential proved) {
        latest.merge(proved.name(), proved.generation(), Math::max);
      }
    }
    for (Group group : groups.all()) {
      group.members().forEach(each -> latest.merge(each.name(), each.generation(), Math::max));
    }
    station
        .credentials
        .names()
        .forEach(each -> latest.merge(each.device(), each.generation(), Math::max));
    latest.keySet().retainAll(new HashSet<>(station.revocations.names()));
    latest.entrySet().removeIf(each -> station.revocations.covers(each.getKey(), each.getValue()));
    return latest;
  }
}
