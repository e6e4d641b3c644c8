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
 * believed only for want of any other.
 */
public final class OwnAddress {
  private final Station station;

  /** What each peer last said, in the order in which they are believed. */
  private final LinkedHashMap<Link, Address> said = new LinkedHashMap<>();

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
    Address former = said.putIfAbsent(link, address);
    if (!address.equals(former)) {
      if (former != null) {
        said.putFirst(link, address);
      }
      review();
    }
  }

  /** The machine's own address may change while the one that peers see stays the same (D10). */
  public void poll() {
    if (!said.isEmpty() && station.nowUs() - polledUs >= SECOND) {
      polledUs = station.nowUs();
      station.seenAt(station.contact().address());
    }
  }

  /** The node's groups or its revocations have changed. */
  public void review() {
    said.keySet().removeIf(Link::isRevoked);
    said.entrySet().stream()
        .filter(word -> !word.getKey().isBystander())
        .findFirst()
        .or(() -> said.entrySet().stream().findFirst())
        .ifPresent(word -> station.seenAt(word.getValue()));
  }
}
