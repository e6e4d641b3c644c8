package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;

/**
 * One link's steps in a poll: its verdict before the groups have their turn, and its packets after.
 */
final class Poller {
  private final Links links;
  private final Link link;
  private final Agenda agenda;
  private final SessionSet sessions;
  private final Reachability reachability;
  private final NameContest contest;
  private final Prober prober;
  private final Path path;
  private final Watch watch;
  private final Sender sender;

  /**
   * Whether the failure detector runs: the link is watched or contested, or has frames under way.
   */
  private boolean detecting;

  /** When the peer was last given up for its silence. */
  long verdictUs = LONG_AGO;

  // How things last stood, so that the groups are stirred once for each change.
  private boolean wasSuspect;
  private boolean wasFlooded;
  private long deferredBefore;

  Poller(Links links, Link link) {
    this.links = links;
    this.link = link;
    agenda = links.station.agenda;
    sessions = link.sessions;
    reachability = link.reachability;
    contest = link.contest;
    prober = link.prober;
    path = link.path;
    watch = link.watch;
    sender = link.sender;
  }

  /** Gives the link up if its time has come. It runs before the groups are polled. */
  void judge() {
    if (wasSuspect != link.isSuspect()) {
      wasSuspect = !wasSuspect;
      links.stir();
      if (wasSuspect && link.isWatched()) {
        links.corroborate(link);
      }
    }
    if (link.isWatched() && link.isFar() && isOverdue()) {
      links.corroborateBlackout();
    }
    if (agenda.due(watch.deadAtUs()) || link.stream().hasOverflowed()) {
      links.station.counters.add(Counter.LINKS_DOWN, link.isWatched() ? 1 : 0);
      boolean fellSilent = link.credential() != null && link.isSuspect();
      verdictUs = agenda.nowUs();
      if (fellSilent && link.isWatched() && link.drawsOnBudget()) {
        links.uplink.onVerdict();
      }
      reachability.giveUp(fellSilent ? watch.detector.outageBeganUs() : LONG_AGO);
      Address namesake = contest.concede();
      watch.end();
      link.abandon();
      // If it still hears us, this is how it learns that the link is one-way.
      sender.acknowledgeAtOnce();
      if (namesake != null) {
        links.dialBacks.invite(link, namesake);
      }
    }
  }

  /** R2: the verdict comes at once. With no session left, the detector would need many dials. */
  void expel() {
    link.isDismissed = false;
    link.hangUp();
    reachability.giveUp(LONG_AGO);
    reachability.forgetOutage();
    watch.end();
    link.abandon();
  }

  /** The first step of a flush. */
  void prepare() {
    wasFlooded |= link.isFlooded();
    deferredBefore = link.stream().deferred.bytes();
    path.review();
    if (contest.awaitsVerdict(agenda.nowUs()) && !link.isBystander()) {
      watch.renew(link.longRttUs());
    }
    detecting = watch.review(contest.isOpen() || !link.stream().isIdle());
  }

  Sender.Need need() {
    Sender.Need need = link.hasSession() ? sender.need(link.stream()) : Sender.Need.NOTHING;
    return prober.isWanted() && need.compareTo(Sender.Need.PROBE) > 0 ? Sender.Need.PROBE : need;
  }

  /** Sends one packet of what it needs to. */
  void sendNext() {
    if (need() == Sender.Need.PROBE) {
      prober.send(detecting);
    } else if (sessions.current() instanceof Session session) {
      sender.sendChunks(session, link.stream());
    }
  }

  /**
   * The last step of a flush: what the two ends' failure detectors need goes whatever the budget
   * says. Returns whether the link needs further polls.
   */
  boolean finish() {
    if ((wasFlooded && !link.isFlooded()) || link.stream().deferred.bytes() < deferredBefore) {
      // What has waited for room (V15) should not wait for its group's next turn as well.
      wasFlooded = false;
      links.stir();
      agenda.soon();
    }
    if (detecting) {
      prober.askIfDue();
      if (watch.isOn() && watch.isOverdue()) {
        agenda.hurry();
      }
    }
    if (watch.isDormant()
        && !watch.heartbeat.isKnown()
        && watch.heartbeat.dueUs() <= agenda.nowUs()) {
      // M2: a longer interval needs an echo, and a dormant peer sends none unasked.
      prober.probe();
    }
    if (agenda.due(sender.acknowledgeAtUs())
        || (watch.isDormant() && link.hasSession() && link.route.needsKeepalive())
        || (link.hasSession() && watch.heartbeat.dueUs() <= agenda.nowUs())) {
      sender.sendAcknowledgement(sessions.current(), link.stream());
    }
    if (detecting) {
      agenda.wakeAt(Math.min(prober.probeAtUs(), watch.detector.deadAtUs()));
      agenda.due(watch.detector.suspectAtUs());
      agenda.due(watch.heartbeat.dueUs());
    }
    return detecting || wasSuspect || prober.isWanted() || sender.acknowledgeAtUs() < Agenda.NEVER;
  }

  boolean isOverdue() {
    return detecting && watch.isOverdue();
  }

  /** Whether the groups last saw the link as suspect. */
  boolean wasSuspect() {
    return wasSuspect;
  }
}
