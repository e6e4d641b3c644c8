package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sessions of one link. There are several when both ends dial at once, or dial again. */
final class Line {
  private static final int MAX_SESSIONS = 3;

  /** After this much silence the peer may have restarted or moved, and lost the session. */
  private static final long STALE_US = 3 * SECOND;

  private static final long FIRST_REDIAL_US = 200 * MS;
  private static final int MAX_DOUBLINGS = 4;

  /** More than can start while one handshake may be pending. */
  private static final int BOOTS_REMEMBERED = 64;

  private final Sessions sessions;
  private final Peer peer;
  private final ArrayDeque<Session> open = new ArrayDeque<>(MAX_SESSIONS + 1);
  private final ArrayDeque<Long> retired = new ArrayDeque<>(0);
  private long heardUs = LONG_AGO;
  private long dialledUs = LONG_AGO;
  private int probesUnheard;
  private int dialsUnheard;

  Line(Sessions sessions, Peer peer) {
    this.sessions = sessions;
    this.peer = peer;
  }

  /** The session to send in is the one last heard in, since the peer certainly has that one. */
  void heard(long nowUs, Session session) {
    if (open.peekLast() != session) {
      open.remove(session);
      open.add(session);
      if (open.size() > MAX_SESSIONS) {
        sessions.close(open.remove());
      }
    }
    heardUs = nowUs;
    probesUnheard = 0;
    dialsUnheard = 0;
  }

  /** Called beside each probe: dials, less and less often, if the session may be of no use. */
  void dialIfInDoubt(long nowUs) {
    Session session = current();
    boolean stale = nowUs - heardUs > STALE_US && probesUnheard++ > 0;
    long gapUs = session == null ? FIRST_REDIAL_US : 8 * FIRST_REDIAL_US;
    if (nowUs - dialledUs > 2 * (gapUs << MAX_DOUBLINGS)) {
      dialsUnheard = 0;
    }
    if ((session == null || stale || session.worn())
        && nowUs - dialledUs
            >= gapUs << Math.clamp(dialsUnheard - (session == null ? 2 : 0), 0, MAX_DOUBLINGS)) {
      dialledUs = nowUs;
      dialsUnheard++;
      peer.forEachAddress(address -> sessions.dial(nowUs, address));
    }
  }

  /** Lets the next probe dial, however recent the last dial. */
  void hurry() {
    dialledUs = LONG_AGO;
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
    return open.peekLast();
  }

  long heardUs() {
    return heardUs;
  }

  void close() {
    open.forEach(sessions::close);
    open.clear();
  }
}
