package harrow.protocol.revocation;

import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a node that has just started out of every shared view until the peers that it was given
 * have told it their revocations (R6). Otherwise a revoked device need only be the nearest. Trees
 * form meanwhile: a neighbour that did not answer would be passed over for a far one, at a cost.
 */
public final class Briefing {
  /** A peer that can be reached answers one of the first two dials by then. */
  private static final long ANSWER_US = Agenda.SECOND + Promised.LONGEST_RTT_US;

  /** For a handshake, a digest and one repair. A joiner that waits longer makes a view of one. */
  private static final long DIGEST_US = 3 * Promised.LONGEST_RTT_US;

  /** For a cookie, a repeat, a second address and its cookie (S9, S16), and then the digest. */
  private static final long DELAYED_US = Agenda.SECOND + 3 * Promised.LONGEST_RTT_US + DIGEST_US;

  /** Before its first view a node is sent only small frames. Overflow resets the link. */
  private static final int MAX_HELD_BYTES = 1 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 64;

  private record Held(Link from, int bytes, Runnable act) {}

  private final Agenda agenda;
  private final Links links;
  private final RevocationExchange exchange;
  private final Set<Address> awaited;
  private final Set<Address> delayed = new HashSet<>();
  private final Set<Link> heard = new HashSet<>();
  private final long startUs;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private int heldBytes;

  /** With no peers to wait for, it holds nothing back. */
  public Briefing(Agenda agenda, Links links, RevocationExchange exchange, List<Address> peers) {
    this.exchange = exchange;
    this.agenda = agenda;
    this.links = links;
    awaited = new HashSet<>(peers);
    startUs = agenda.nowUs();
  }

  /** A stream's first frame says what its sender knows (R1). */
  public void onFrame(Link link) {
    if (!awaited.isEmpty()) {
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

  public boolean isUnderWay() {
    return !awaited.isEmpty() || !held.isEmpty();
  }

  /** Puts off acting on a frame of a roll call. */
  public void hold(Link from, int frameBytes, Runnable act) {
    held.add(new Held(from, frameBytes + FRAME_OVERHEAD_BYTES, act));
    heldBytes += held.getLast().bytes;
    if (heldBytes > MAX_HELD_BYTES) {
      from.abandon();
    }
  }

  /** A revocation resets its device's link, so nothing that it said is acted on. */
  public void onReset(Link link) {
    held.removeIf(frame -> frame.from == link);
    heldBytes = held.stream().mapToInt(Held::bytes).sum();
  }

  public void poll() {
    awaited.removeIf(this::isDone);
    while (awaited.isEmpty() && !held.isEmpty()) {
      held.remove().act.run();
    }
  }

  private boolean isDone(Address peer) {
    if (!(links.at(peer) instanceof Link link)) {
      return hasWaited(peer, ANSWER_US);
    }
    if (exchange.awaits(link)) {
      return agenda.due(startUs + Promised.HEAL_US);
    }
    return heard.contains(link) || link.isRevoked() || hasWaited(peer, DIGEST_US);
  }

  private boolean hasWaited(Address peer, long usualUs) {
    return agenda.due(startUs + (delayed.contains(peer) ? DELAYED_US : usualUs));
  }
}
