package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * A second device's claim to the name of a link's peer (L1). The peer is probed until it answers,
 * which defeats the claim, or is given up, which lets the namesake in.
 */
final class NameContest {
  private enum State {
    /** No namesake has been refused since the peer last answered or was given up. */
    UNCONTESTED,
    /** A dial under the name has been refused. It may have been a replay. */
    CLAIMED,
    /** A finished handshake has been refused, so a second device holds the name's key. */
    PROVED
  }

  private State state = State.UNCONTESTED;
  private long beganUs;
  private long dialledBackUs = LONG_AGO;

  /** Where the namesake that was last refused is. Its own dials grow rare while it is kept out. */
  private @Nullable Address namesake;

  private long namesakeUs = LONG_AGO;

  void onRefused(long nowUs, Address from, boolean proved) {
    if (state == State.UNCONTESTED) {
      state = State.CLAIMED;
      beganUs = nowUs;
    }
    if (proved) {
      state = State.PROVED;
      namesake = from;
    }
  }

  /** A namesake has dialled from there. Returns whether it is time to dial it back. */
  boolean onNamesake(long nowUs, Address from) {
    namesake = from;
    namesakeUs = nowUs;
    boolean due = nowUs - dialledBackUs >= Promised.HEAL_US;
    dialledBackUs = due ? nowUs : dialledBackUs;
    return due;
  }

  /** The peer has answered what was sent then. Returns whether that shows two devices running. */
  boolean onAnswer(long sentUs) {
    if (sentUs <= beganUs) {
      return false;
    }
    boolean twins = state == State.PROVED;
    state = State.UNCONTESTED;
    return twins;
  }

  /** The peer has been given up. Returns where a namesake waits for its place, if any does. */
  @Nullable Address concede() {
    Address waiting = namesake;
    namesake = null;
    state = State.UNCONTESTED;
    return waiting;
  }

  boolean isOpen() {
    return state != State.UNCONTESTED;
  }

  /**
   * Whether a namesake waits for the verdict. No group watches a peer that has left and stopped.
   */
  boolean awaitsVerdict(long nowUs) {
    return namesake != null && nowUs - namesakeUs < Promised.HEAL_US;
  }
}
