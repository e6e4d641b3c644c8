package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;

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

  /** A further one takes the place of the latest. */
  private static final int MAX_MARKERS = 8;

  private static final class Marker {
    final long counter;
    final long sentUs;
    long position = UNNUMBERED;

    /** Whether nothing worse than a short pause has happened since it went out. */
    boolean vouches = true;

    Marker(long counter, long sentUs) {
      this.counter = counter;
      this.sentUs = sentUs;
    }
  }

  private final Agenda agenda;

  /** No absence of this node's that ended by then casts doubt on the view. */
  private long presentUs;

  /** A member was given up after the latest marker went out, which therefore proves too little. */
  private boolean owesMarker;

  private boolean wantsMarker;

  /** Those under way, oldest first. */
  private final ArrayDeque<Marker> markers = new ArrayDeque<>(0);

  private long waitingUs;

  /** Every member is proved to have been there after this time. */
  private long vouchedUs = LONG_AGO;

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
    if (agenda.longAbsentUntilUs() > presentUs) {
      impose();
    }
    if (agenda.absentUntilUs() > presentUs) {
      presentUs = agenda.absentUntilUs();
      owesMarker = wantsMarker = true;
    }
  }

  void impose() {
    owesMarker = true;
    vouchedUs = LONG_AGO;
    markers.forEach(marker -> marker.vouches = false);
  }

  /** Asked only for a send that is waiting. If the answer is no, the proof is sought. */
  public boolean admitsSend() {
    noteAbsence();
    wantsMarker = owesMarker;
    return !owesMarker && markers.isEmpty();
  }

  /**
   * The same for a send that was offered at that time. If all were there after that, a short pause
   * since then only delays it, as it would have on the way. Pauses can come faster than proofs.
   */
  boolean admitsSendOf(long offeredUs) {
    return admitsSend() || offeredUs <= vouchedUs;
  }

  /** Since when no proof has come that was of any use, if one is awaited. */
  long sinceUs() {
    return markers.isEmpty() ? NEVER : waitingUs;
  }

  /** It does not wait for an earlier marker's proof, but a burst of verdicts shares one. */
  boolean needsMarker(long roundTripUs) {
    noteAbsence();
    return wantsMarker
        && (markers.isEmpty()
            || agenda.due(markers.getLast().sentUs + Promised.FADE_US + roundTripUs));
  }

  void onMarkerSent(long counter, long nowUs) {
    waitingUs = markers.isEmpty() ? nowUs : waitingUs;
    owesMarker = false;
    wantsMarker = false;
    if (markers.size() == MAX_MARKERS) {
      markers.removeLast();
    }
    markers.add(new Marker(counter, nowUs));
  }

  void onMarkerOrdered(long counter, long position) {
    for (Marker marker : markers) {
      marker.position = marker.counter == counter ? position : marker.position;
    }
  }

  /** Returns whether that may let a send out. */
  boolean onProved(long upTo) {
    boolean frees = false;
    while (!markers.isEmpty() && upTo >= markers.element().position) {
      Marker proved = markers.remove();
      if (proved.vouches) {
        vouchedUs = proved.sentUs;
        waitingUs = agenda.nowUs();
      }
      frees |= proved.vouches || markers.isEmpty();
    }
    return frees;
  }

  /** Whether a proof that everybody is still there is due, or under way. */
  public boolean seeksProof() {
    return agenda.absentUntilUs() > presentUs || wantsMarker || !markers.isEmpty();
  }
}
