package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Address;
import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sessions of one link. There are several when both ends dial at once, or dial again. */
final class SessionSet {
  private static final int MAX_SESSIONS = 3;

  /** A peer that has ignored a session for this long may have restarted or moved. */
  private static final long STALE_US = 4 * Promised.FADE_US;

  /** Dials back off by doubling from this, so that two or three fit the longest round trip. */
  private static final long FIRST_REDIAL_US = Promised.FADE_US / 2;

  private static final int MAX_DOUBLINGS = 4;

  /** More than can start while one handshake may be pending. */
  private static final int BOOTS_REMEMBERED = 64;

  private final Sessions sessions;
  private final Relays relays;
  private final Peer peer;
  private final ArrayDeque<Session> open = new ArrayDeque<>(MAX_SESSIONS + 1);
  private final ArrayDeque<Long> retired = new ArrayDeque<>(0);

  /** The last of those that are open. */
  private @Nullable Session current;

  private long heardUs = LONG_AGO;
  private long dialledUs = LONG_AGO;
  private long ignoredSinceUs = NEVER;
  private int dialsUnheard;

  /** The dials through a relay since the last answer. Each takes the next relay. */
  private int relayedDials;

  SessionSet(Sessions sessions, Relays relays, Peer peer) {
    this.relays = relays;
    this.sessions = sessions;
    this.peer = peer;
  }

  /** The session to send in is the one last heard in, since the peer certainly has that one. */
  void heard(long nowUs, Session session) {
    if (current != session) {
      current = session;
      open.remove(session);
      open.add(session);
      if (open.size() > MAX_SESSIONS) {
        sessions.close(open.remove());
      }
    }
    heardUs = nowUs;
  }

  /** Merely hearing the peer is not enough, since it may not hear us. */
  void onAnswered() {
    ignoredSinceUs = NEVER;
    dialsUnheard = relayedDials = 0;
  }

  /** Dials have backed off for the addresses that were known, and not for this one. */
  void onNewAddress() {
    dialsUnheard = 0;
  }

  /** The peer has been asked for an answer. */
  void onAsked(long nowUs) {
    ignoredSinceUs = Math.min(ignoredSinceUs, nowUs);
  }

  /** The peer is said to have restarted, so the next probe dials as well. */
  void distrust() {
    ignoredSinceUs = LONG_AGO;
    dialsUnheard = 0;
  }

  /**
   * When a probe should be a dial too. Mostly a session is only cut off, and will do later.
   *
   * @param roundTripUs if that is longer than any route, a repeat would only join a queue
   */
  long dialAtUs(long roundTripUs) {
    Session session = current();
    long gapUs =
        session != null
            ? STALE_US
            : roundTripUs > 2 * Promised.LONGEST_RTT_US ? roundTripUs : FIRST_REDIAL_US;
    return Math.max(
        session == null || session.worn() ? LONG_AGO : ignoredSinceUs + STALE_US,
        dialledUs + (gapUs << Math.clamp(dialsUnheard - 1, 0, MAX_DOUBLINGS)));
  }

  /** Whether the peer has ignored its session for that long, and no dial can still be under way. */
  boolean isIgnored(long nowUs, long forUs) {
    return !open.isEmpty()
        && ignoredSinceUs <= nowUs - forUs
        && dialledUs <= nowUs - Math.max(forUs, Promised.FADE_US);
  }

  /** Whether it is certain that nothing gets through without a dial. */
  boolean isUseless() {
    return open.isEmpty() || ignoredSinceUs == LONG_AGO;
  }

  void dial(long nowUs, boolean briefly) {
    boolean afresh =
        current() == null && nowUs - dialledUs > 2 * (FIRST_REDIAL_US << MAX_DOUBLINGS);
    dialsUnheard = afresh ? 1 : dialsUnheard + 1;
    dialledUs = nowUs;
    peer.forEachAddress(address -> dial(nowUs, address, briefly));
    if (relays.shouldDial(peer, dialsUnheard > 1)) {
      relays.waysTo(peer, relayedDials++).forEach(relayed -> dial(nowUs, relayed, briefly));
    }
  }

  private void dial(long nowUs, Address address, boolean briefly) {
    if (briefly) {
      sessions.dialBriefly(nowUs, address);
    } else {
      sessions.dial(nowUs, address);
    }
  }

  /** All sessions of a link share its route. */
  void moveTo(Address route) {
    open.forEach(session -> session.moveTo(route));
  }

  /** The process of that boot id is gone, and its sessions with it. */
  void retire(long boot) {
    close();
    retired.add(boot);
    if (retired.size() > BOOTS_REMEMBERED) {
      retired.remove();
    }
  }

  boolean isRetired(long boot) {
    return retired.contains(boot);
  }

  @Nullable Session current() {
    return current;
  }

  long heardUs() {
    return heardUs;
  }

  void close() {
    open.forEach(sessions::close);
    open.clear();
    current = null;
  }
}
