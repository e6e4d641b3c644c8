package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.station.Promised;

/**
 * Tells a view that is stuck from one that is slow, as far as one member can see (O16). No fault
 * should make a view stand still. This is the backstop, for a flaw that nobody has found yet.
 */
final class Standstill {
  /** By then a sender has repeated itself (O2), and any verdict has been given. */
  private static final long STUCK_US = Promised.HEAL_US;

  /** A shorter spell of slowness is not worth a report, and a shorter gap does not end one. */
  private static final long SPELL_US = Promised.SPLIT_US;

  private long slowSinceUs = NEVER;
  private long slowUs = LONG_AGO;

  /** Messages have had to wait for the network, or behind others that are moving. */
  void onSlowed(long nowUs) {
    slowSinceUs = nowUs - slowUs < SPELL_US ? slowSinceUs : nowUs;
    slowUs = nowUs;
  }

  /** Nothing that this member waits for has happened since that time. */
  Pace pace(long nowUs, long waitingSinceUs) {
    if (nowUs - slowUs < SPELL_US && nowUs - slowSinceUs >= SPELL_US) {
      return Pace.SLOW;
    }
    return nowUs - waitingSinceUs >= STUCK_US ? Pace.STUCK : Pace.FINE;
  }
}
