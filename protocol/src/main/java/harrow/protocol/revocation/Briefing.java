package harrow.protocol.revocation;

import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a node that has just started out of its groups until the peers that it was given have told
 * it their revocations (R6). Otherwise a revoked device need only be the nearest. To others it has
 * not joined yet: in a tree, it would cause a roll call and then keep all its members waiting.
 */
public final class Briefing {
  /** A peer that can be reached answers one of the first two dials by then. */
  private static final long ANSWER_US = Agenda.SECOND + Promised.LONGEST_RTT_US;

  /** For a handshake, a digest and one repair. */
  static final long DIGEST_US = 3 * Promised.LONGEST_RTT_US;

  /** For a cookie, a repeat, a second address and its cookie (S9, S16), and then the digest. */
  private static final long DELAYED_US = Agenda.SECOND + 3 * Promised.LONGEST_RTT_US + DIGEST_US;

  /** For a name's address. The node has waited a second for that already. */
  private static final long LOOK_UP_US = DIGEST_US;

  /** A pause shows by a poll that comes late, so this much of it may go unseen. */
  private static final long POLL_GAP_US = Promised.FADE_US / 2;

  private final Station station;
  private final Links links;
  private final RevocationExchange exchange;
  private final Set<Address> awaited;
  private final Set<Address> delayed = new HashSet<>();
  private final Set<Link> heard = new HashSet<>();
  private final Set<Address> resolved = new HashSet<>();
  private final Runnable onEnd;

  /** How many given names are still waited for. */
  private int unresolved;

  /** When the wait began, moved on by the time for which the node has not run since. */
  private long startUs;

  private long nextPollUs;
  private long redialAfterUs = POLL_GAP_US;
  private boolean owesDial;

  /** With no peers to wait for, it is over at once. */
  public Briefing(
      Station station,
      Links links,
      RevocationExchange exchange,
      List<Address> peers,
      int unresolved,
      Runnable onEnd) {
    this.unresolved = unresolved;
    this.exchange = exchange;
    this.station = station;
    this.links = links;
    this.onEnd = onEnd;
    awaited = new HashSet<>(peers);
    startUs = nextPollUs = station.nowUs();
    station.briefedUs = isOver() ? startUs : Agenda.NEVER;
  }

  /**
   * A given name has led to those addresses. Its peer is dialled only now, so the wait begins anew.
   */
  public void onResolved(List<Address> peer) {
    if (unresolved > 0 && resolved.addAll(peer)) {
      unresolved--;
      awaited.addAll(peer);
      startUs = nextPollUs = station.nowUs();
      owesDial = true;
    }
  }

  private boolean isOver() {
    return awaited.isEmpty() && unresolved == 0;
  }

  /** A stream's first frame says what its sender knows (R1). */
  public void onFrame(Link link) {
    if (!isOver()) {
      heard.add(link);
      poll();
    }
  }

  /** A peer that has answered at all is not off, however long its handshake takes. */
  public void onDelay(Address peer) {
    if (awaited.contains(peer)) {
      delayed.add(peer);
    }
  }

  public void poll() {
    if (isOver()) {
      return;
    }
    // A node that was loading its state, or paused, could neither dial nor hear an answer.
    long lateUs = Math.max(0, station.nowUs() - nextPollUs);
    startUs += lateUs;
    owesDial |= lateUs > POLL_GAP_US;
    if (owesDial && station.agenda.due(startUs + Agenda.SECOND)) {
      // The directory's second dial may have left at once after the pause, and been lost too.
      owesDial = false;
      awaited.forEach(links::probe);
    }
    nextPollUs = station.nowUs() + POLL_GAP_US;
    awaited.removeIf(this::isDone);
    redialEarly();
    if (unresolved > 0 && station.agenda.due(startUs + LOOK_UP_US)) {
      unresolved = 0;
    }
    if (!isOver()) {
      station.agenda.wakeAt(nextPollUs);
    } else {
      // A node that has heard nobody has missed no group by waiting.
      station.briefedUs = heard.isEmpty() ? startUs : station.nowUs();
      onEnd.run();
    }
  }

  /**
   * When a site's power returns, half of the first dials reach nodes that are not listening yet. A
   * repeat costs no public-key work (S4), but a thin uplink has no room for one that is not due.
   */
  private void redialEarly() {
    long waitedUs = station.nowUs() - startUs;
    if (waitedUs >= redialAfterUs && waitedUs < Agenda.SECOND) {
      redialAfterUs = 2 * waitedUs;
      boolean isQuick =
          heard.stream().anyMatch(Link::isFar)
              && heard.stream().allMatch(link -> link.minRttUs() < waitedUs / 2)
              && !links.budget().controller.isLimited();
      awaited.stream()
          .filter(peer -> links.at(peer) == null && (isQuick || station.isOnLocalNetwork(peer)))
          .forEach(links::probe);
    }
  }

  private boolean isDone(Address peer) {
    if (!(links.at(peer) instanceof Link link)) {
      return hasWaited(peer, ANSWER_US);
    }
    if (exchange.awaits(link)) {
      return station.agenda.due(startUs + Promised.HEAL_US);
    }
    return heard.contains(link) || link.isRevoked() || hasWaited(peer, DIGEST_US);
  }

  private boolean hasWaited(Address peer, long usualUs) {
    return station.agenda.due(startUs + (delayed.contains(peer) ? DELAYED_US : usualUs));
  }
}
