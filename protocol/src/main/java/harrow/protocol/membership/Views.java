package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The succession of one member's views: the one installed, and how it gives way to the next. */
final class Views {
  private static final long WIDEST_LIFE_US = 3600 * SECOND;

  /**
   * A view was installed.
   *
   * @param movers the members of the old view that answered from it
   * @param departed the members of the old view that the terms, or this member, know to have left
   */
  record Succession(@Nullable View old, View next, BitSet movers, BitSet departed) {}

  private final View.Context context;
  private final Station station;
  private final String group;
  private @Nullable View current;
  private @Nullable View previous;

  /** The view before the current one, for as long as its witness is kept (K9). */
  private @Nullable View retired;

  private boolean open;
  private boolean throttled;
  private BitSet departed = new BitSet();
  private @Nullable Aftermath aftermath;
  private List<Member> movedWith = List.of();

  /** The roster from before a split, which the other side is likely to hold too (V8). */
  private Roster widest = Roster.EMPTY;

  private long widestUs;

  Views(View.Context context) {
    this.context = context;
    station = context.station();
    group = context.group();
  }

  /** A view that is not installed yet. */
  View create(Terms terms, Member me, ViewKey key) {
    return new View(context, terms.roster(), terms.roster().indexOf(me), terms.sequencer(), key);
  }

  /** The view before the current one, while a member may still be short of its cut (V7). */
  @Nullable View previous() {
    return previous;
  }

  @Nullable View current() {
    return current;
  }

  /** The view that can be sent in, if any. */
  @Nullable View open() {
    return open ? current : null;
  }

  long id() {
    return current == null ? 0 : current.id();
  }

  /** Holds all sends from now until the next view. */
  void end() {
    if (current != null) {
      current.end();
    }
    if (open) {
      open = false;
      station.effects.emit(new Event.Rekeying(group));
    }
  }

  /** Members of the current view that have left. The set is shared, and never changed. */
  BitSet departed() {
    return departed;
  }

  void noteDeparted(BitSet leavers) {
    if (current != null && !leavers.isEmpty()) {
      departed = (BitSet) departed.clone();
      departed.or(leavers.get(0, current.roster().size()));
      end();
    }
  }

  /** V3: stops delivering, and says how far we got. */
  Holding pause() {
    if (current == null) {
      return new Holding(0, 0, 0, departed);
    }
    current.pause();
    return new Holding(current.id(), current.delivered(), current.delivered(), departed);
  }

  /** Our own origin among a view's terms. Throws unless it agrees with what we answered. */
  Origin originIn(Terms terms, Member me) {
    long delivered = current == null ? 0 : current.delivered();
    Origin mine = null;
    for (Origin origin : terms.origins()) {
      if (origin.holding().view() == id()) {
        require(mine == null, "two cuts for one view");
        mine = origin;
      }
    }
    if (mine == null
        || !mine.movers().get(terms.roster().indexOf(me))
        || mine.holding().floor() > delivered
        || mine.holding().cut() < delivered) {
      throw new MalformedException("the cut belies our answer");
    }
    if (current != null) {
      List<Member> movers = terms.roster().select(mine.movers());
      require(
          current.roster().placesOf(movers).cardinality() == movers.size(),
          "a mover was not in the view");
    }
    return mine;
  }

  /** V9: moves on. All up to the cut must have been delivered. */
  Succession install(View next, Origin origin, Cause cause) {
    end();
    View old = current;
    Member me = next.roster().get(next.me());
    List<Member> movers = old == null ? List.of(me) : next.roster().select(origin.movers());

    // Whoever comes with us from the current view had installed it.
    settle(movers);
    if (old != null) {
      old.spreadNoFurtherThan(origin.holding().cut());
      old.retire();
      next.follow(old);
      aftermath = new Aftermath(old);
      aftermath.settle(origin.holding().floor(), movers);
    }
    BitSet leavers = (BitSet) departed.clone();
    leavers.or(origin.holding().departed());
    forgetRetired();
    retired = old;
    previous = old;
    current = next;
    open = true;
    departed = new BitSet();
    movedWith = movers;
    if (next.roster().size() >= widest.size() * 7 / 8
        || station.nowUs() - widestUs > WIDEST_LIFE_US) {
      widest = next.roster();
      widestUs = station.nowUs();
    }
    station.counters.count(Counter.VIEWS);
    List<String> labels = Roster.labels(next.roster().members());
    station.effects.emit(
        new Event.View(
            group,
            next.label(),
            me.toString(),
            labels,
            movers.size() == labels.size() ? labels : Roster.labels(movers),
            next.keyId(),
            next.audit(),
            cause.name().toLowerCase(Locale.ROOT)));
    next.throttle(throttled);
    next.resume();
    return new Succession(
        old, next, old == null ? new BitSet() : old.roster().placesOf(movers), leavers);
  }

  void poll() {
    if (current != null && current.isSettled()) {
      previous = null;
      settle(movedWith);
    }
  }

  /** These members are known to have installed the current view. */
  private void settle(List<Member> installers) {
    if (aftermath != null && current != null && aftermath.hasOpenSends()) {
      BitSet witnesses = current.roster().placesOf(installers);
      witnesses.and(current.roster().placesOf(movedWith));
      aftermath.settle(Long.MAX_VALUE, current.roster().select(witnesses));
    }
    aftermath = null;
  }

  /** Ends the membership: every send has its outcome, and the key is erased. */
  void close() {
    open = false;
    settle(List.of());
    if (current != null) {
      new Aftermath(current).settle(Long.MAX_VALUE, List.of());
      current.erase();
    }
    forgetRetired();
  }

  private void forgetRetired() {
    if (retired != null) {
      retired.erase();
    }
  }

  boolean hasPendingSends() {
    return aftermath != null || (current != null && !current.pending().isEmpty());
  }

  void throttle(boolean on) {
    throttled = on;
    if (current != null) {
      current.throttle(on);
    }
  }

  /** The rosters against which member lists can be sent to this member. */
  List<Roster> bases() {
    List<Roster> bases = new ArrayList<>();
    if (current != null) {
      bases.add(current.roster());
      if (widest != current.roster()) {
        bases.add(widest);
      }
    }
    return bases;
  }
}
