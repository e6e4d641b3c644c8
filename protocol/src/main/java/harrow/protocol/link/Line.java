package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import harrow.protocol.station.Contact;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sessions of one link. There are several when both ends dial at once, or dial again. */
final class Line {
  private static final int MAX_SESSIONS = 3;

  /** After this much silence the peer may have restarted or moved, and lost the session. */
  private static final long STALE_US = 3 * SECOND;

  private static final long REDIAL_US = SECOND;

  private final Sessions sessions;
  private final ArrayDeque<Session> open = new ArrayDeque<>(MAX_SESSIONS + 1);
  private long heardUs = LONG_AGO;
  private long dialledUs = LONG_AGO;
  private int triesUnheard;

  Line(Sessions sessions) {
    this.sessions = sessions;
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
    triesUnheard = 0;
  }

  /** Called beside each probe: dials if the session in hand may be of no use. */
  void dialIfInDoubt(long nowUs, Contact contact, long roundTripUs) {
    Session session = current();
    boolean stale = nowUs - heardUs > STALE_US && triesUnheard++ > 0;
    boolean useless = stale || (session != null && session.worn());
    if (session == null || (useless && nowUs - dialledUs > REDIAL_US + roundTripUs)) {
      dialledUs = nowUs;
      sessions.dial(nowUs, contact.address());
    }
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
