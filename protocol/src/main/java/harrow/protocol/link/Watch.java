package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Status;
import harrow.protocol.station.Agenda;

/** Whether a link is watched, and what its {@link Detector} makes of it: up, in doubt or down. */
final class Watch {
  private static final long LEASE_US = 1500 * MS;
  private static final long LIVELY_US = 2 * SECOND;

  private final Agenda agenda;
  private final Detector detector;
  private long untilUs = LONG_AGO;
  private boolean on;
  private boolean down;

  Watch(Agenda agenda, Detector detector) {
    this.agenda = agenda;
    this.detector = detector;
  }

  void renew() {
    untilUs = agenda.nowUs() + LEASE_US;
  }

  /** Begins or ends. Questions from before a watch were not pressed, so they do not count in it. */
  void review() {
    boolean wanted = agenda.nowUs() < untilUs;
    if (wanted && !on) {
      detector.forget();
    }
    on = wanted;
  }

  void giveUp() {
    down = true;
    untilUs = LONG_AGO;
  }

  void revive() {
    down = false;
  }

  boolean isOn() {
    return on;
  }

  boolean isDown() {
    return down;
  }

  boolean isDoubted() {
    return detector.doubtAtUs() <= agenda.nowUs();
  }

  boolean answeredSince(long timeUs) {
    return !down && detector.answeredUs() >= timeUs;
  }

  boolean isLively() {
    return answeredSince(agenda.nowUs() - LIVELY_US) && !isDoubted();
  }

  /** Whether the peer has been quiet for so long that hearsay of its address may be better. */
  boolean hasLostTouch() {
    return !answeredSince(agenda.nowUs() - 2 * LIVELY_US);
  }

  long probeAtUs(Outbound outbound) {
    return Math.min(
        detector.probeAtUs(agenda.nowUs(), on), detector.settleAtUs(outbound.unsettledSinceUs()));
  }

  long verdictAtUs() {
    return detector.verdictAtUs(on);
  }

  long pressingVerdictUs() {
    return isDoubted() && detector.carriesMessages() ? detector.verdictAtUs(true) : NEVER;
  }

  /** How it looks to a person. A peer that is still heard, but has stopped answering, is deaf. */
  Status.Reach reach(Knocker knocker, long echoedUs, long heardUs) {
    long nowUs = agenda.nowUs();
    // A deaf peer can seem lively, by a late echo of what it heard before.
    boolean ignored = knocker.isIgnored(nowUs, echoedUs);
    if (isLively() && !ignored) {
      return Status.Reach.UP;
    }
    if (down || ignored) {
      boolean deaf = nowUs - heardUs < 3 * LIVELY_US && heardUs > detector.answeredUs() + SECOND;
      return deaf ? Status.Reach.ONE_WAY : Status.Reach.NO_ANSWER;
    }
    return knocker.isWaiting() || detector.isWaiting() ? Status.Reach.PROBING : Status.Reach.IDLE;
  }
}
