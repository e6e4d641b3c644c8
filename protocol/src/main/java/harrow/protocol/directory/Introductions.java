package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells each of this node's neighbours of a few others, so that none depends on this node (D7).
 * They stand in a ring, and each is told of the two on either side, as in Chord's successor lists.
 */
final class Introductions {
  /** By site and address, so that those who are cut off together know of each other. */
  private static final Comparator<Contact> RING =
      Comparator.comparing(Contact::site)
          .thenComparing(Contact::address, Comparator.comparingLong(Address::high))
          .thenComparing(Contact::address, Comparator.comparingLong(Address::low))
          .thenComparing(Contact::name);

  private static final int[] STEPS = {1, -1, 2, -2};

  /** For this long after a link has failed, others may be cut too, and not be known to be. */
  private static final long UNREST_US = 3 * Promised.HEAL_US;

  private final Station station;
  private final Links links;

  /** Those who may depend on this node, until their streams end, and what each was last told. */
  private final Map<Link, List<Contact>> told = new LinkedHashMap<>();

  private final Set<Link> asked = new HashSet<>();

  private boolean changed;
  private long resetUs = LONG_AGO;
  private long reviewedUs = LONG_AGO;

  Introductions(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  /** Says to a given peer that this node may depend on it. */
  void ask(Link link) {
    include(link);
    if (asked.add(link)) {
      new Introduction(List.of()).sendTo(link);
    }
  }

  void include(Link link) {
    changed |= told.putIfAbsent(link, List.of()) == null;
  }

  void onMoved(Link link) {
    changed |= told.containsKey(link);
  }

  void onReset(Link link) {
    resetUs = link.isDown() ? station.nowUs() : resetUs;
    asked.remove(link);
    changed |= told.remove(link) != null;
  }

  void poll() {
    if (!changed || !station.agenda.due(reviewedUs + Promised.FADE_US)) {
      return;
    }
    reviewedUs = station.nowUs();
    changed = false;
    List<Link> ring = new ArrayList<>(told.keySet());
    ring.sort(Comparator.comparing(Link::contact, RING));
    List<Link> relays = station.isRelay ? ring.stream().filter(Link::isRelay).toList() : List.of();
    for (int place = 0; place < ring.size(); place++) {
      Link link = ring.get(place);
      // Only another relay can stand in for a relay, and all must turn to the same ones.
      List<Contact> others =
          Stream.concat(
                  relays.stream()
                      .filter(relay -> relay != link)
                      .limit(Introduction.MAX_OTHERS - 1)
                      .map(Link::contact),
                  beside(ring, place).stream())
              .distinct()
              .limit(Introduction.MAX_OTHERS)
              .toList();
      if (told.getOrDefault(link, List.of()).containsAll(others)) {
        continue;
      }
      if (link.isFar() && !isGoodTimeFor(link)) {
        changed = true;
      } else {
        told.put(link, others);
        new Introduction(others).sendTo(link);
      }
    }
  }

  /**
   * One that is sent into a cut makes one more far link silent, and all of them share the probes.
   */
  private boolean isGoodTimeFor(Link far) {
    boolean calm = station.nowUs() - resetUs >= UNREST_US;
    return links.budget().hasSpare()
        && far.isLively()
        && (calm || told.getOrDefault(far, List.of()).isEmpty());
  }

  private static List<Contact> beside(List<Link> ring, int place) {
    List<Contact> others = new ArrayList<>();
    for (int i = 0; i < Math.min(STEPS.length, ring.size() - 1); i++) {
      others.add(ring.get(Math.floorMod(place + STEPS[i], ring.size())).contact());
    }
    return others;
  }
}
