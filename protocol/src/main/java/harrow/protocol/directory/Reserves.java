package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Those whom this node's neighbours have introduced (D7). They cost nothing while their introducer
 * answers, and stand in for it once it does not.
 */
final class Reserves {
  /** Overflow forgets the neighbour heard from longest ago. */
  private static final int MAX_INTRODUCERS = 32;

  /** A split silences many neighbours at once, just when the uplinks have most to do. */
  private static final long FAR_GAP_US = 3 * SECOND;

  /** The first that it named are kept too, so that a stolen device cannot take them back. */
  private record Named(List<Contact> first, List<Contact> latest) {
    static final Named NOBODY = new Named(List.of(), List.of());

    Named then(List<Contact> news) {
      Stream<Contact> all = Stream.concat(first.stream(), news.stream());
      return new Named(all.distinct().limit(Introduction.MAX_OTHERS).toList(), news);
    }

    Stream<Contact> all() {
      return Stream.concat(latest.stream(), first.stream()).distinct();
    }
  }

  private final Station station;
  private final Links links;
  private final LinkedHashMap<Link, Named> byIntroducer = new LinkedHashMap<>();

  /** Of those that are wanted now. */
  private final Map<Contact, Long> triedUs = new HashMap<>();

  private long farUs = LONG_AGO;

  Reserves(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  void onIntroduction(Link from, Introduction introduction) {
    Named named = byIntroducer.getOrDefault(from, Named.NOBODY);
    byIntroducer.putLast(from, named.then(introduction.others()));
    if (byIntroducer.size() > MAX_INTRODUCERS) {
      byIntroducer.pollFirstEntry();
    }
  }

  /** Probes one of the silent neighbours or their reserves, the one that has waited longest. */
  void tryNext() {
    if (!links.budget().hasSpare()) {
      return;
    }
    List<Contact> wanted = new ArrayList<>();
    byIntroducer
        .reversed()
        .forEach((introducer, named) -> {
          if (introducer.isSilent()) {
            named.all().forEach(wanted::add);
            wanted.add(introducer.contact());
          }
        });
    triedUs.keySet().retainAll(wanted);
    wanted.stream()
        .filter(contact -> mayTry(contact) && !isLively(contact))
        .filter(contact -> isLocal(contact) || station.nowUs() - farUs >= FAR_GAP_US)
        .min(Comparator.comparingLong(contact -> triedUs.getOrDefault(contact, LONG_AGO)))
        .ifPresent(contact -> {
          triedUs.put(contact, station.nowUs());
          farUs = isLocal(contact) ? farUs : station.nowUs();
          links.to(contact).probe();
        });
  }

  /** Visits the reserves of revoked neighbours, who may have no other way to hear of that. */
  void forEachOfTheRevoked(Consumer<Link> visit) {
    byIntroducer.entrySet().stream()
        .filter(entry -> entry.getKey().isRevoked())
        .flatMap(entry -> entry.getValue().all())
        .filter(this::mayTry)
        .map(links::to)
        .distinct()
        .toList()
        .forEach(visit);
  }

  /** Whether it has been probed as a reserve, or as a silent neighbour. */
  boolean contains(Link link) {
    return triedUs.keySet().stream().anyMatch(contact -> contact.name().equals(link.name()));
  }

  Stream<Contact> contacts() {
    return byIntroducer.values().stream().flatMap(Named::all).filter(this::mayTry);
  }

  private boolean mayTry(Contact contact) {
    return !contact.name().equals(station.contact().name())
        && links.hasRoomFor(contact)
        && !(links.find(contact.name()) instanceof Link link && link.isRevoked());
  }

  private boolean isLocal(Contact contact) {
    return (!contact.site().isEmpty() && contact.site().equals(station.label()))
        || station.isOnLocalNetwork(contact.address());
  }

  private boolean isLively(Contact contact) {
    return links.find(contact.name()) instanceof Link link && link.isLively();
  }
}
