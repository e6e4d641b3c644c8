package harrow.protocol.register;

import harrow.protocol.link.Background;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.HashMap;
import java.util.Map;

/** Keeps the registrations of all a node's groups to a small share of any uplink (G5). */
final class Pacer {
  /** What is sent, and one part in how many it may take of what an uplink is known to carry. */
  enum Share {
    /** Registrations of absent devices, for which somebody may be waiting. */
    PRESSING(4),
    /** The same on a congested link, and comparisons. */
    MODEST(32),
    /** Registrations of those in the view, which every member has sighted anyway. */
    IDLE(256),
    /** The same in a large group after congestion, which they would otherwise prolong. */
    TRICKLE(4096);

    private final int parts;

    Share(int parts) {
      this.parts = parts;
    }

    static Share forAbsent(Link link) {
      return link.isCongested() ? MODEST : PRESSING;
    }
  }

  private final Agenda agenda;
  private final Links links;

  /** A frame, and how long it took of the uplink that it crossed. */
  private record Sent(long atUs, long tookUs) {
    long nextUs(Share share) {
      return atUs + tookUs * share.parts;
    }
  }

  private final Map<Link, Sent> lastTo = new HashMap<>();
  private final TokenBucket introductions = new TokenBucket(1, 1);
  private final TokenBucket requests = new TokenBucket(1, 1);
  private Sent last = new Sent(Agenda.LONG_AGO, 0);

  Pacer(Agenda agenda, Links links) {
    this.agenda = agenda;
    this.links = links;
  }

  /** Whether a frame may go over that far link now. */
  boolean allows(Link link, Share share) {
    long nextUs = last.nextUs(share);
    if (lastTo.get(link) instanceof Sent sent) {
      nextUs = Math.max(nextUs, sent.nextUs(share));
    }
    return agenda.due(nextUs) && link.hasRoomFor(Background.REGISTER);
  }

  /** Whether this node may send its own registration ahead of a comparison. */
  boolean takeIntroduction() {
    return introductions.take(agenda.nowUs());
  }

  /** Whether a request for an attestation may go out of turn, as for one group a second it may. */
  boolean takeRequest() {
    return requests.take(agenda.nowUs());
  }

  void onSent(Link link, int bytes) {
    link.onSent(Background.REGISTER, bytes);
    long nowUs = agenda.nowUs();
    lastTo.values().removeIf(sent -> sent.nextUs(Share.TRICKLE) <= nowUs);
    last = new Sent(nowUs, timeUs(bytes, links.budget().controller.capacity()));
    lastTo.put(link, new Sent(nowUs, timeUs(bytes, link.peerRate())));
  }

  private static long timeUs(int bytes, double rate) {
    return (long) (bytes * Agenda.SECOND / Math.max(rate, Promised.LEAST_UPLINK_RATE));
  }
}
