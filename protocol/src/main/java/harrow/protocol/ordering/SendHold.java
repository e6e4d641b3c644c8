package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/**
 * Keeps a member from sealing in a view while another member may have departed from it (O13).
 *
 * <p>The hold ends with the view, or on proof that everyone is still there. Old acknowledgements
 * prove nothing, and an idle group sends no new ones, so the holder puts a marker into the order.
 * The marker is numbered after the hold began, so when it is proved, every member has acknowledged
 * something since then. It travels as a message does, and so needs no timer and no rule of its own
 * for a tree that is being mended. It goes out only for a send that is waiting: most verdicts are
 * right, and markers from every quiet group would delay the new views on a thin uplink.
 */
public final class SendHold {
  private static final long UNNUMBERED = Long.MAX_VALUE;

  private final Agenda agenda;

  /** No absence of this node's that ended by then casts doubt on the view. */
  private long presentUs;

  /** A member was given up after the latest marker went out, which therefore proves too little. */
  private boolean owesMarker;

  private boolean wantsMarker;

  /** The counter of the latest marker, while that is under way, or 0. */
  private long counter;

  private long position = UNNUMBERED;
  private long sentUs;
  private long latestUs;

  SendHold(Agenda agenda) {
    this.agenda = agenda;
    presentUs = agenda.nowUs();
  }

  /** This member was called for the view at that time. Its install may have waited out a pause. */
  public void onCalledAt(long calledUs) {
    presentUs = calledUs;
  }

  /**
   * The others may have gone on without a node that was not running, and a leaver tells only its
   * last view. The proof is sought at once, since nothing else may ever end this hold.
   */
  private void noteAbsence() {
    if (agenda.absentUntilUs() > presentUs) {
      presentUs = agenda.absentUntilUs();
      owesMarker = wantsMarker = true;
    }
  }

  void impose() {
    owesMarker = true;
  }

  /** Asked only for a send that is waiting. If the answer is no, the proof is sought. */
  boolean admitsSend() {
    noteAbsence();
    wantsMarker = owesMarker;
    return !owesMarker && counter == 0;
  }

  /** Since when a marker has been under way, if one is. */
  long sinceUs() {
    return counter == 0 ? NEVER : sentUs;
  }

  /** It does not wait for an earlier marker's proof, but a burst of verdicts shares one. */
  boolean needsMarker(long roundTripUs) {
    noteAbsence();
    return wantsMarker && (counter == 0 || agenda.due(latestUs + Promised.FADE_US + roundTripUs));
  }

  void onMarkerSent(long markersCounter, long nowUs) {
    sentUs = counter == 0 ? nowUs : sentUs;
    latestUs = nowUs;
    owesMarker = false;
    wantsMarker = false;
    counter = markersCounter;
    position = UNNUMBERED;
  }

  void onMarkerOrdered(long markersCounter, long markersPosition) {
    if (markersCounter == counter) {
      position = markersPosition;
    }
  }

  /** Returns whether the marker under way has just been proved. */
  boolean onProved(long upTo) {
    boolean proved = counter != 0 && upTo >= position;
    counter = proved ? 0 : counter;
    return proved;
  }
}
