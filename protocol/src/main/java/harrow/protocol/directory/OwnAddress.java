package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;

/**
 * Finds the address of a node that listens on every interface, from where its peers see it (D8).
 * The first to speak is believed, until it is revoked or another sees the node move. A bystander is
 * believed only for want of any other, whose word counts until the machine gives that address up.
 */
public final class OwnAddress {
  /** An address, and whether it was the machine's own when it was named, rather than a NAT's. */
  private record Word(Address address, boolean direct) {}

  private final Station station;

  /** What each peer last said, in the order in which they are believed. */
  private final LinkedHashMap<Link, Word> said = new LinkedHashMap<>();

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
    Word word = new Word(address, isOwn(address));
    Word former = said.putIfAbsent(link, word);
    if (former == null || !address.equals(former.address)) {
      if (former != null) {
        said.putFirst(link, word);
      }
      review();
    }
  }

  /** The machine's own address may change while the one that peers see stays the same (D10). */
  public void poll() {
    if (!said.isEmpty() && station.nowUs() - polledUs >= SECOND) {
      polledUs = station.nowUs();
      review();
    }
  }

  /** The node's groups or its revocations have changed. */
  public void review() {
    said.keySet().removeIf(Link::isRevoked);
    said.entrySet().stream()
        .filter(word -> !word.getKey().isBystander() && !isOutdated(word.getValue()))
        .findFirst()
        .or(() -> said.entrySet().stream().findFirst())
        .ifPresent(word -> station.seenAt(word.getValue().address));
  }

  /** While the machine has no network at all, what it last had is the best guess. */
  private boolean isOutdated(Word word) {
    return word.direct && !isOwn(word.address) && !station.effects.localNetworks().isEmpty();
  }

  private boolean isOwn(Address address) {
    return station.effects.localNetworks().stream().anyMatch(net -> net.address().equals(address));
  }
}
