package harrow.protocol.ordering;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Hands one view's entries to the clients in their order, and tells {@link Stability} of each (O3).
 */
final class Delivery {
  private final Station station;
  private final String group;
  private final Objections objections;
  private final Admission admission;
  private final View.Parts view;

  private final BitSet dissenters = new BitSet();
  private long delivered;
  private long seq;

  /** The entries up to here have waited for the node's joins. */
  private long putOffUpTo;

  /** The last of those that is urgent, as every marker is. */
  private long pressingUpTo;

  Delivery(View.Context context, View.Parts view) {
    station = context.station();
    group = context.group();
    objections = context.objections();
    admission = context.admission();
    this.view = view;
  }

  /**
   * O11: delivers as far as the quota and the readers allow, and returns whether that was all.
   *
   * @param patientUntilUs until then it waits for a credential that would prove a sender (O7). If
   *     that is long ago, the view is ending, and does not wait for the node's joins either (L20).
   */
  boolean catchUp(long position, long patientUntilUs) {
    long reach = Math.min(position, view.log().end());
    while (delivered < reach) {
      Entry next = view.log().get(delivered + 1);
      if (station.nowUs() < patientUntilUs
          && next.priority() != Priority.URGENT
          && view.signatures().missesCredentialOf(next.sender())) {
        station.agenda.soon();
        return false;
      }
      if (station.joinsFirst
          && station.deliverLater.contains(group)
          && patientUntilUs != Agenda.LONG_AGO
          && putOffTheRest()) {
        station.agenda.wakeAt(station.nowUs() + Level.STARVED.cycleUs());
        return false;
      }
      if (station.checks.isSpent() || !station.effects.hasRoom(group)) {
        station.clientsWereFull |= !station.checks.isSpent();
        station.agenda.soon();
        return false;
      }
      deliver(next);
    }
    return true;
  }

  /** Returns false if the next entry stands before one that must not wait, or is one. */
  private boolean putOffTheRest() {
    for (long at = Math.max(delivered, putOffUpTo) + 1; at <= view.log().end(); at++) {
      pressingUpTo = view.log().get(at).priority() == Priority.URGENT ? at : pressingUpTo;
    }
    putOffUpTo = view.log().end();
    return delivered >= pressingUpTo;
  }

  long messages() {
    return seq;
  }

  private void deliver(Entry entry) {
    delivered++;
    view.signatures().setPutOff(delivered <= putOffUpTo);
    boolean own = entry.sender() == view.me() && view.pending().isNext(entry);
    if (!entry.isMarker()) {
      // A false sequencer can number ours where all must skip it, and then it has not come back.
      own &= open(entry, own);
    }
    admission.onEntry(entry.weight(), own);
    if (own) {
      view.pending().ordered(entry, delivered, seq);
    }
    if (own && entry.isMarker()) {
      view.hold().onMarkerOrdered(entry.counter(), delivered);
    }
    boolean opening = entry.sender() == view.me() && delivered <= view.openingMarkers();
    view.stability().onDelivered(entry, own || opening, objections.withholdsTags());
  }

  /** Returns false if it is skipped, as it then is by every member that has this order. */
  private boolean open(Entry entry, boolean own) {
    try {
      Envelopes.Opened opened = view.envelopes().open(entry, own);
      if (opened != null && opened.objection()) {
        hear(entry.sender(), Objections.decode(opened.content().payload().bytes()));
      } else if (opened != null) {
        emit(entry.sender(), opened);
        if (entry.sender() == view.me() && !own) {
          objections.raise(view.label(), view.roster(), seq);
          view.pending().onImpersonated();
        }
      }
      return true;
    } catch (MalformedException _) {
      station.counters.count(Counter.FRAMES_REJECTED);
      return false;
    }
  }

  private void emit(int sender, Envelopes.Opened message) {
    station.counters.count(Counter.MESSAGES_DELIVERED);
    OptionalLong dateMs = OptionalLong.empty();
    OptionalLong sureMs = OptionalLong.empty();
    OptionalLong earliestMs = OptionalLong.empty();
    if (message.content().ages() instanceof Dating.Ages ages) {
      dateMs = OptionalLong.of(view.dating().dateMs(ages, sender == view.me()));
      sureMs = OptionalLong.of(view.dating().sureDateMs(ages, sender == view.me()));
      earliestMs = OptionalLong.of(view.dating().earliestDateMs(ages, sender == view.me()));
    }
    station.effects.emit(
        new Event.Message(
            group,
            view.label(),
            ++seq,
            nameOf(sender),
            message.proved(),
            message.content().payload(),
            dateMs,
            sureMs,
            earliestMs));
  }

  private void hear(int sender, List<Objections.Objection> heard) {
    if (sender == view.me()) {
      objections.onHeard(heard, delivered);
    }
    for (Objections.Objection objection : heard) {
      dissenters.set(sender, dissenters.get(sender) || objection.seq() == 0);
      Event.Forgery forgery =
          new Event.Forgery(group, objection.view(), objection.seq(), nameOf(sender));
      if (objections.isNews(forgery)) {
        station.counters.count(Counter.FORGERIES);
        station.effects.emit(forgery);
      }
    }
  }

  private String nameOf(int place) {
    return view.roster().labelOf(place);
  }

  long delivered() {
    return delivered;
  }

  /** The members who have said here that they had another order of some earlier view. */
  BitSet dissenters() {
    return dissenters;
  }
}
