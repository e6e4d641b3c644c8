package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Pressure;

/** How long a link may put off a packet, in the hope of sending a fuller one (L12, L14). */
final class Cadence {
  static final long ACK_DELAY_US = 24 * MS;
  static final long LAZY_ACK_DELAY_US = 200 * MS;
  private static final long CHATTER_GAP_US = 100 * MS;

  private final Agenda agenda;
  private long acknowledgeAtUs = NEVER;
  private long segmentUs = LONG_AGO;
  private int peerPressure;

  Cadence(Agenda agenda) {
    this.agenda = agenda;
  }

  void heard(Header header) {
    peerPressure = header.pressure();
  }

  /** How long the acknowledgement of a segment that came with that header can wait. */
  long delayUs(Header header) {
    return header.lazy() ? LAZY_ACK_DELAY_US : ACK_DELAY_US + Pressure.restUs(peerPressure);
  }

  void acknowledgeWithin(long delayUs) {
    acknowledgeAtUs = Math.min(acknowledgeAtUs, agenda.nowUs() + delayUs);
    agenda.wakeAt(acknowledgeAtUs);
  }

  boolean mustAcknowledge() {
    return acknowledgeAtUs <= agenda.nowUs();
  }

  /** After sending, or not. Returns whether an acknowledgement is still owed. */
  boolean flushed(boolean sentSegments, boolean acknowledged) {
    segmentUs = sentSegments ? agenda.nowUs() : segmentUs;
    acknowledgeAtUs = acknowledged ? NEVER : acknowledgeAtUs;
    agenda.wakeAt(acknowledgeAtUs);
    return acknowledgeAtUs != NEVER;
  }

  /** A peer that is short of time is sent fewer and fuller packets. */
  boolean isGathering(Outbound outbound) {
    return peerPressure > 0
        && !mustAcknowledge()
        && outbound.isReady()
        && outbound.canWait()
        && !agenda.due(segmentUs + Agenda.TICK_US + Pressure.restUs(peerPressure));
  }

  boolean hasRestedFromChatter() {
    return agenda.due(segmentUs + CHATTER_GAP_US);
  }

  /** The greater of the two ends'. */
  int pressure() {
    return Math.max(peerPressure, agenda.pressure());
  }
}
