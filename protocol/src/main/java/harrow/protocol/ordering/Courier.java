package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Unreachable;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes batches on for a parent, and tells it of anyone who cannot be reached from here (O10). */
final class Courier {
  /** How often one that could not be reached is tried again. */
  private static final long RETRY_US = 4 * Promised.FADE_US;

  private final Agenda agenda;
  private final Links links;
  private final long view;
  private final Roster roster;
  private final int me;

  /** The links that have been used, by the place that they lead to. */
  private final Map<Integer, Link> used = new LinkedHashMap<>();

  private final BitSet unreachable = new BitSet();
  private @Nullable Link employer;
  private boolean mustTell;
  private long retriedUs = LONG_AGO;

  Courier(Agenda agenda, Links links, long view, Roster roster, int me) {
    this.agenda = agenda;
    this.links = links;
    this.view = view;
    this.roster = roster;
    this.me = me;
  }

  void passOn(Link parent, Shared shared, boolean hurried) {
    mustTell |= parent != employer && !unreachable.isEmpty();
    employer = parent;
    byte[] frame = Codec.encode(shared.run());
    BitSet onward = shared.onward().get(0, roster.size());
    onward.clear(me);
    for (int place = onward.nextSetBit(0); place >= 0; place = onward.nextSetBit(place + 1)) {
      Link link = used.computeIfAbsent(place, at -> linkTo(roster.get(at)));
      if (link.isBacklogged() || link.isDown()) {
        fail(place);
      } else if (!unreachable.get(place)) {
        link.send(frame, Urgency.MESSAGES);
        if (hurried) {
          link.hurry();
        }
      }
    }
  }

  private Link linkTo(Member member) {
    Link link = links.to(member.contact());
    link.expectRun(member.origin().run());
    return link;
  }

  boolean isBehind() {
    return used.values().stream().anyMatch(Link::isBehind);
  }

  /** Whatever was queued on that link is lost. */
  void onReset(Link link) {
    int place = roster.indexOf(link.name());
    if (used.containsKey(place)) {
      fail(place);
    }
  }

  private void fail(int place) {
    if (!unreachable.get(place)) {
      unreachable.set(place);
      mustTell = true;
      retriedUs = agenda.nowUs();
    }
  }

  void poll() {
    if (employer == null) {
      return;
    }
    used.forEach((place, link) -> {
      if (link.isSuspect()) {
        fail(place);
      }
    });
    if (!mustTell && !unreachable.isEmpty()) {
      retry();
    }
    if (mustTell && !employer.isFlooded()) {
      mustTell = false;
      new Unreachable(view, (BitSet) unreachable.clone()).sendTo(employer);
    }
  }

  private void retry() {
    boolean due = agenda.nowUs() - retriedUs > RETRY_US;
    used.forEach((place, link) -> {
      if (unreachable.get(place)
          && link.hasAnswered(retriedUs)
          && !link.isSuspect()
          && !link.isBacklogged()) {
        unreachable.clear(place);
        mustTell = true;
      } else if (unreachable.get(place) && due) {
        link.probe();
      }
    });
    retriedUs = due ? agenda.nowUs() : retriedUs;
  }
}
