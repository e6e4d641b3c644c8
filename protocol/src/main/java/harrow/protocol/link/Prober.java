package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.api.Invariant;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/** Decides when a link asks its peer for an answer, and whether by a packet, a dial or both. */
final class Prober {
  /** The probe that waits for its turn at the uplink. */
  private enum Request {
    NONE,
    /** It is so likely to be in vain that its dial is a bare header. */
    BRIEF,
    /** It stays a full one, whatever else is asked for before it goes. */
    FULL
  }

  private final Links links;
  private final Link link;
  private final SessionSet sessions;
  private final Reachability reachability;
  private final Watch watch;
  private final Sender sender;
  private final Agenda agenda;
  private Request request = Request.NONE;

  Prober(
      Links links,
      Link link,
      SessionSet sessions,
      Reachability reachability,
      Watch watch,
      Sender sender) {
    this.links = links;
    this.link = link;
    this.sessions = sessions;
    this.reachability = reachability;
    this.watch = watch;
    this.sender = sender;
    agenda = links.station.agenda;
  }

  void probe() {
    request(Request.FULL);
  }

  private void request(Request wanted) {
    if (isWanted()) {
      request = wanted == Request.FULL ? wanted : request;
    } else if (reachability.mayProbeAgain(agenda.nowUs())) {
      request = wanted;
      if (link.isFar()) {
        links.uplink.budget.addQueued(link.hasSession() ? 0 : Uplink.DIAL_BYTES);
      }
      links.activate(link);
      agenda.output();
    }
  }

  /** The path needs another sample, however recent the last probe is. */
  void probeAgain() {
    request = isWanted() ? request : Request.FULL;
  }

  void probeAtLeisure() {
    boolean affordable =
        link.hasSession()
            ? links.uplink.budget.hasSpare()
            : links.uplink.firstDials.take(agenda.nowUs());
    if (affordable || !link.isFar()) {
      probe();
    }
  }

  boolean probeInTurn(int nodes) {
    if (agenda.nowUs() - reachability.probedUs() < Promised.SPLIT_US / 4) {
      return true;
    }
    boolean affordable = !link.isFar() || links.uplink.mayCanvass(agenda.nowUs(), nodes);
    if (affordable) {
      request(link.isFar() ? Request.BRIEF : Request.FULL);
    }
    return affordable;
  }

  /** S17: the peer seems to be there. If it does not answer all the same, a dial is due now. */
  void onDoubt(Address from) {
    long nowUs = agenda.nowUs();
    if (!sessions.isIgnored(nowUs, link.longRttUs() + Watch.ACK_DELAY_US)) {
      if (link.hasSession() && !link.isLively() && !reachability.awaitsAnswer()) {
        probeAtLeisure();
      }
    } else if ((!link.isFar() || links.uplink.hintedDials.take(nowUs)) && links.mayDial(link)) {
      dial(from, false);
    }
  }

  /** W8: if the way to a relay is TCP, then UDP may be blocked, and a dial goes both ways. */
  private void dial(Address way, boolean briefly) {
    sessions.dial(agenda.nowUs(), briefly);
    // With no session, no challenge can find that way first.
    boolean mayNeedTcp = way.isTcp() || (!link.hasSession() && link.isSilent());
    if (mayNeedTcp && links.relays().contains(link)) {
      links.dialOverTcp(link.contact().address());
    }
  }

  /** A handshake has done the work of the probe that was wanted. */
  void cancel() {
    request = Request.NONE;
  }

  boolean isWanted() {
    return request != Request.NONE;
  }

  /** Sends the probe that is wanted. While a verdict depends on it, its dial is never brief. */
  void send(boolean detecting) {
    Invariant.check(isWanted(), "a probe is sent only on request");
    boolean briefly = request == Request.BRIEF && !detecting;
    request = Request.NONE;
    link.route.onProbe();
    reachability.onProbeSent(agenda.nowUs());
    ask(briefly);
  }

  /** Sends the failure detector's own probe, if one is due. */
  void askIfDue() {
    link.route.poll();
    if (probeAtUs() <= agenda.nowUs()) {
      request = isWanted() ? Request.FULL : request;
      ask(false);
    }
  }

  /** Only what really goes out counts as a question. */
  private void ask(boolean briefly) {
    long nowUs = agenda.nowUs();
    boolean dials =
        sessions.dialAtUs(link.longRttUs()) <= nowUs
            && (sessions.isUseless() || !link.isFar() || mayRedial(nowUs))
            && links.mayDial(link);
    if (dials) {
      dial(link.route.address(), briefly);
    }
    if (dials || link.hasSession()) {
      sessions.onAsked(nowUs);
      watch.detector.onAsked(nowUs);
    }
    if (sessions.current() instanceof Session session) {
      sender.sendProbe(session, link.stream());
    }
  }

  /** All who miss a node dial it at once, and on a thin way in its site's roll call would wait. */
  private boolean mayRedial(long nowUs) {
    return (!link.isPeerLimited() || sessions.isIgnored(nowUs, Promised.SPLIT_US))
        && links.uplink.redials.take(nowUs);
  }

  long probeAtUs() {
    return Math.max(
        watch.detector.probeAtUs(),
        link.hasSession() ? LONG_AGO : sessions.dialAtUs(link.longRttUs()));
  }
}
