package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;
import static java.util.Comparator.comparing;

import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the address of a node that listens on every interface, from where its peers see it (D8).
 * The first to speak is believed, and a bystander only for want of any other. Another's word that
 * the node has moved counts only while the first cannot be upheld, since any peer can say so.
 */
public final class OwnAddress {
  /** What one peer last said. */
  private static final class Word {
    final Link link;
    final Address address;
    final long atUs;

    /** Whether it differs from that peer's word before, and has not been contradicted since. */
    boolean tellsOfMove;

    /** Whether the address has been the machine's own, rather than a NAT's. */
    boolean direct;

    Word(Link link, Address address, long atUs, boolean tellsOfMove) {
      this.link = link;
      this.address = address;
      this.atUs = atUs;
      this.tellsOfMove = tellsOfMove;
    }
  }

  private final Station station;

  /** In the order in which the peers first spoke. */
  private final Map<Link, Word> said = new LinkedHashMap<>();

  private boolean asks;
  private long polledUs = LONG_AGO;

  public OwnAddress(Station station) {
    this.station = station;
  }

  public void onSeenAt(Link link, Address address) {
    asks |= station.contact().address().isWildcard();
    if (!asks || address.isWildcard()) {
      return;
    }
    if (address.isLoopback()) {
      station.seenAtLoopback(address);
    }
    Word former = said.get(link);
    if (former == null || !address.equals(former.address)) {
      said.put(link, new Word(link, address, station.nowUs(), former != null));
      review();
    }
  }

  /** The machine's own address may change, whether or not the one that peers see does (D10). */
  public void poll() {
    if (!said.isEmpty() && station.nowUs() - polledUs >= SECOND) {
      polledUs = station.nowUs();
      review();
    }
  }

  /** The node's groups or its revocations have changed. */
  public void review() {
    said.keySet().removeIf(Link::isRevoked);
    List<Word> words =
        said.values().stream()
            .sorted(
                comparing((Word word) -> word.link.isBystander())
                    .thenComparing(word -> word.address.isLoopback()))
            .toList();
    if (words.isEmpty()) {
      return;
    }
    Word held = words.getFirst();
    for (Word word : words) {
      word.direct = word.direct || isOwn(word);
      boolean isNews = word.tellsOfMove || (isOutdated(held) && isOwn(word));
      if (word != held && isNews && displaces(word, held, held == words.getFirst())) {
        held = word;
      }
    }
    Address first = held.address;
    // Where there is no second of its own, a NAT's address may be a port that is forwarded to it.
    Address second =
        Stream.concat(words.stream().filter(this::isOwn), words.stream().filter(this::isOfNat))
            .map(word -> word.address)
            .filter(other -> !other.equals(first))
            .findFirst()
            .orElse(null);
    station.seenAt(first, isOutdated(held), second);
  }

  private boolean displaces(Word word, Word held, boolean heldSpokeFirst) {
    if (isOutdated(word) || isOutdated(held)) {
      return !isOutdated(word);
    } else if (isOwn(held) != isOwn(word) && (isOwn(held) || !heldSpokeFirst)) {
      return isOwn(word);
    } else if (word.link.isBystander() && !held.link.isBystander()) {
      return false;
    } else if (held.link.hasAnswered(word.atUs + SECOND)) {
      // A peer that still answers would have seen the move too, and said so.
      word.tellsOfMove = false;
      return false;
    } else if (held.link.isSilent()) {
      return true;
    }
    held.link.probe();
    return false;
  }

  /** While the machine has no network at all, what it last had is the best guess. */
  private boolean isOutdated(Word word) {
    return word.direct && !isOwn(word) && !station.effects.localNetworks().isEmpty();
  }

  private boolean isOfNat(Word word) {
    return !word.direct && !word.address.isLoopback() && !word.link.isBystander();
  }

  private boolean isOwn(Word word) {
    return station.effects.localNetworks().stream()
        .anyMatch(network -> network.address().equals(word.address));
  }
}
