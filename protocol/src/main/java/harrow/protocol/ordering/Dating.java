package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * Carries a message's date from its sender's clock to each member's, though no clock is right
 * (O17). The sender knows how long it waited before it was sealed. How long it then travelled is
 * told by the beginning of the view, which all members see at about the same time. A clock that
 * loses time would make that wait seem longer, so each end takes off whatever slip its links have
 * shown.
 */
final class Dating {
  /** The least that is allowed for a view's later beginning at a sender. */
  private static final long SKEW_US = SECOND;

  /** Years, and far from overflowing. */
  private static final long MOST_MS = 1L << 40;

  /**
   * How old the message and the view were at the sender when it sealed the message.
   *
   * @param slipMs how much of the view's age is an allowance, and was not counted by its clock
   */
  record Ages(long messageMs, long viewMs, long slipMs) {
    static Ages read(Reader in) {
      Ages ages = new Ages(in.number(), in.number(), in.number());
      require(((ages.messageMs | ages.viewMs | ages.slipMs) & -MOST_MS) == 0, "too old");
      return ages;
    }

    void write(Writer out) {
      out.number(messageMs).number(viewMs).number(slipMs);
    }
  }

  private final Agenda agenda;
  private final long slipBeforeUs;
  private final long beganUs;

  /** The view began at no member before this. */
  private final long earliestUs;

  private long arrivedUs;
  private long settledUs = Agenda.NEVER;

  Dating(Agenda agenda, long answeredUs) {
    slipBeforeUs = agenda.slipUs();

    this.agenda = agenda;
    beganUs = cameUs();
    earliestUs = Math.min(answeredUs, beganUs);
    arrivedUs = beganUs;
  }

  /** Entries have come, which may be delivered only at a later poll. */
  void onArrival() {
    arrivedUs = Math.max(arrivedUs, cameUs());
  }

  /** The view has begun at every member by now. */
  void onSettled() {
    settledUs = Math.min(settledUs, cameUs());
  }

  Ages agesOf(long dateMs) {
    long nowMs = agenda.nowUs() / MS;
    return new Ages(
        nowMs - Math.clamp(dateMs, nowMs - MOST_MS + 1, nowMs),
        (agenda.nowUs() - beganUs + slippedUs()) / MS,
        Math.ceilDiv(slippedUs(), MS));
  }

  /** The latest that the date of a message which is delivered now can be. */
  long dateMs(Ages ages, boolean own) {
    long viewUs = ages.viewMs * MS;
    long sealedUs = beganUs + viewUs;
    if (!own) {
      long skewUs = Math.max(SKEW_US, settledUs - beganUs) + slippedUs();
      sealedUs = Math.min(sealedUs + skewUs + viewUs / Promised.CLOCK_DRIFT, arrivedUs);
    }
    return Math.min(sealedUs, agenda.nowUs()) / MS - ages.messageMs;
  }

  /**
   * Counts only waits that one clock has timed, so a clock that loses time cannot make it early.
   */
  long sureDateMs(Ages ages, boolean own) {
    return own ? dateMs(ages, true) : Math.min(arrivedUs, agenda.nowUs()) / MS - ages.messageMs;
  }

  /** The earliest that the date can be. It takes all of the network's share for a wait. */
  long earliestDateMs(Ages ages, boolean own) {
    long countedUs = (ages.viewMs - ages.slipMs) * MS;
    long sealedUs =
        own
            ? beganUs + countedUs
            : earliestUs + countedUs - countedUs / Promised.CLOCK_DRIFT - slippedUs();
    return Math.min(Math.floorDiv(sealedUs, MS) - ages.messageMs - 1, dateMs(ages, own));
  }

  private long slippedUs() {
    return Math.min(agenda.slipUs() - slipBeforeUs, MOST_MS / 2 * MS);
  }

  /** A datagram may have lain in the socket of a node that was paused. */
  private long cameUs() {
    return agenda.nowUs() - agenda.waitUs();
  }
}
