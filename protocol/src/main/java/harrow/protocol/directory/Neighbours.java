package harrow.protocol.directory;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Relays.Standing;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory's one table of peers, which every source feeds (D1). {@link Seeker} probes them.
 */
final class Neighbours {
  /** How the node came to know of a peer. Beyond the most of a source, its oldest is forgotten. */
  enum Source {
    GIVEN(Integer.MAX_VALUE),
    REMEMBERED(Integer.MAX_VALUE),
    /** A name that was given has led there since the start. */
    RESOLVED(8),
    KNOCKED(4),
    CALLED(16),
    /** It has introduced others, which go when it does (D7). */
    INTRODUCER(32),
    /**
     * The first four that an introducer named and the latest four. It cannot take the first back.
     */
    RESERVE(2 * Introduction.MAX_OTHERS);

    private final int most;

    Source(int most) {
      this.most = most;
    }
  }

  /** A peer that is known by its address alone, or by its contact. */
  static final class Entry {
    final Source source;
    final Address address;
    final @Nullable Contact contact;
    final @Nullable Link introducer;

    /** If a name has led to this address, all of that name's. */
    List<Address> siblings = List.of();

    /** Whether its introducer was silent at the last look. */
    boolean standsIn;

    long addedUs;
    boolean wasDialledOverTcp;

    private Entry(
        Source source, Address address, @Nullable Contact contact, @Nullable Link introducer) {
      this.source = source;
      this.address = address;
      this.contact = contact;
      this.introducer = introducer;
    }

    /** Whether the operator has named it. */
    boolean isGiven() {
      return source == Source.GIVEN || !siblings.isEmpty();
    }

    /** Whether it is wanted for as long as the node runs. */
    boolean isLasting() {
      return source.compareTo(Source.RESOLVED) <= 0;
    }

    Standing standing() {
      return isGiven() ? Standing.GIVEN : isLasting() ? Standing.REMEMBERED : Standing.INTRODUCED;
    }
  }

  private final Station station;
  private final Links links;
  private final List<Entry> entries = new ArrayList<>();

  Neighbours(Station station, Links links, List<Address> seeds, List<Address> addresses) {
    this.station = station;
    this.links = links;
    addresses.forEach(each -> add(seeds.contains(each) ? Source.GIVEN : Source.REMEMBERED, each));
  }

  Entry add(Source source, Address address) {
    return add(new Entry(source, address, null, null));
  }

  private Entry add(Entry entry) {
    entries.add(entry);
    entry.addedUs = station.nowUs();
    boolean reserve = entry.source == Source.RESERVE;
    List<Entry> alike =
        where(each ->
                each.source == entry.source && (!reserve || each.introducer == entry.introducer))
            .toList();
    if (alike.size() > entry.source.most) {
      Entry oldest = alike.get(reserve ? Introduction.MAX_OTHERS : 0);
      entries.removeIf(each ->
          each == oldest
              || (oldest.source == Source.INTRODUCER && each.introducer == oldest.introducer));
    }
    return entry;
  }

  /** Makes that peer the newest of its source. */
  private void renew(Source source, Link link, @Nullable Link introducer) {
    entries.removeIf(each -> each.source == source && linkOf(each) == link);
    add(new Entry(source, link.contact().address(), link.contact(), introducer));
  }

  void onBeacon(Link from) {
    if (standingOf(from) == Standing.INTRODUCED) {
      renew(Source.CALLED, from, null);
    }
  }

  void onIntroduction(Link from, List<Contact> others) {
    renew(Source.INTRODUCER, from, from);
    for (Contact other : others) {
      if (where(each -> each.introducer == from).noneMatch(each -> other.equals(each.contact))) {
        add(new Entry(Source.RESERVE, other.address(), other, from));
      }
    }
  }

  /** Takes a name's addresses as given, and returns whether a node is known to answer at any. */
  boolean seek(List<Address> peer) {
    for (Address address : peer) {
      Entry entry = lastingAt(address).findAny().orElse(null);
      if (entry == null) {
        entry = add(Source.RESOLVED, address);
        links.probe(address);
      }
      entry.siblings = peer;
    }
    return peer.stream().anyMatch(this::answers);
  }

  /** One that answers stays a neighbour, since it may be the only way to the node that is there. */
  void forget(Address former) {
    lastingAt(former).forEach(entry -> entry.siblings = List.of());
    if (!answers(former) && entries.removeAll(lastingAt(former).toList())) {
      links.forgetUnproved(former);
    }
  }

  Stream<Entry> where(Predicate<Entry> test) {
    return entries.stream().filter(test);
  }

  private Stream<Entry> lastingAt(Address address) {
    return where(entry -> entry.isLasting() && entry.address.equals(address));
  }

  @Nullable Link linkOf(Entry entry) {
    return entry.contact == null ? links.at(entry.address) : links.find(entry.contact.name());
  }

  /** Whether that peer is in the table. A reserve counts only while its introducer is silent. */
  boolean contains(Link link) {
    return where(entry -> entry.introducer == null || entry.standsIn)
        .anyMatch(entry -> linkOf(entry) == link);
  }

  Standing standingOf(Link link) {
    return where(entry -> entry.isLasting() && linkOf(entry) == link)
        .map(Entry::standing)
        .min(Comparator.naturalOrder())
        .orElse(Standing.INTRODUCED);
  }

  /** Takes a new look at the introducers, and returns those that are wanted and do not answer. */
  List<Entry> sought() {
    entries.forEach(
        entry -> entry.standsIn = entry.introducer != null && entry.introducer.isSilent());
    return where(this::isSought).toList();
  }

  private boolean isSought(Entry entry) {
    if (entry.introducer == null) {
      Address address = entry.address;
      return entry.isLasting() && !station.isAt(address) && !answers(address) && !isSpare(address);
    }
    return entry.standsIn
        && mayTry(entry)
        && !(linkOf(entry) instanceof Link link && link.isLively());
  }

  /** Any enrolled device can introduce whom it likes. */
  private boolean mayTry(Entry entry) {
    return entry.contact != null
        && !entry.contact.name().equals(station.contact().name())
        && links.hasRoomFor(entry.contact)
        && !(linkOf(entry) instanceof Link link && link.isRevoked());
  }

  /** W7: those that could take the place of a lost relay. */
  List<Entry> spareRelays() {
    return where(entry -> links.relays().wantsSpare(entry.standing()) && mayBeSpareRelay(entry))
        .toList();
  }

  private boolean mayBeSpareRelay(Entry entry) {
    return linkOf(entry) instanceof Link link && link.credential() != null
        ? link.isRelay() && !link.isRevoked() && !links.relays().contains(link)
        : entry.introducer != null && links.relays().contains(entry.introducer) && mayTry(entry);
  }

  /** The reserves of those introducers. */
  Stream<Contact> reservesOf(Predicate<Link> introducers) {
    return where(entry ->
            entry.source == Source.RESERVE && introducers.test(entry.introducer) && mayTry(entry))
        .map(entry -> entry.contact);
  }

  /** Whether nobody has been met there, and a node answers at another address of the same name. */
  boolean isSpare(Address address) {
    return links.at(address) == null
        && lastingAt(address).flatMap(entry -> entry.siblings.stream()).anyMatch(this::answers);
  }

  boolean answers(Address address) {
    return links.at(address) instanceof Link link && !link.isSilent();
  }
}
