package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Entry;
import harrow.protocol.stability.Stability;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.function.Consumer;

/** This member's own entries in one view: its messages, its markers and its objections. */
final class Origination {
  private final Station station;
  private final Objections objections;
  private final View.Parts view;
  private final Consumer<Entry> submit;

  /** Whether the view begins with a marker of this member's (A5). */
  private final boolean marked;

  private boolean repeatsAll;

  /** How near a wanted proof has come, and since when it has come no nearer. */
  private long lastProgress;

  private long waitingUs = NEVER;

  /** Each marker that brings no proof doubles the wait, since each is remembered until one does. */
  private int vainMarkers;

  private long proved;

  Origination(View.Context context, View.Parts view, boolean marked, Consumer<Entry> submit) {
    this.marked = marked;
    station = context.station();
    objections = context.objections();
    this.view = view;
    this.submit = submit;
  }

  void send(Outbox.Held held) {
    Send send = held.send();
    Dating.Ages ages =
        send.dateMs().isPresent() ? view.dating().agesOf(send.dateMs().getAsLong()) : null;
    List<Entry> entries =
        view.envelopes()
            .seal(
                send.priority(),
                new Envelopes.Content(send.payload(), ages),
                view.pending().isLate(send.priority()));
    station.counters.count(Counter.MESSAGES_SENT);
    view.pending().add(held, entries);
    entries.forEach(submit);
  }

  /** O2: the way to the sequencer has changed, so what was on it may be lost. */
  void repeatAll() {
    repeatsAll = true;
  }

  /**
   * Repeats what may be lost, and adds the markers and objections that are due.
   *
   * @param mayAdd whether the view is still open for new entries
   * @param owesEarlier whether sends that are not in this view wait for a proof in it (A5, O5)
   */
  void poll(boolean mayAdd, boolean owesEarlier, long roundTripUs) {
    view.pending().repeat(repeatsAll, submit);
    repeatsAll = false;
    if (!mayAdd) {
      return;
    }
    if (view.hold().needsMarker(roundTripUs)) {
      Entry marker = view.envelopes().marker().challenging(station.entropy.nextLong());
      view.hold().onMarkerSent(marker.counter(), station.nowUs());
      add(marker);
    }
    if (objections.hasUnsent()) {
      add(view.envelopes().sealObjection(objections.takeUnsent()));
    }
    if (objections.takeWithheld() && (owesEarlier || view.pending().owesOutcomes())) {
      add(view.envelopes().marker());
    }
    if (isStranded(owesEarlier, roundTripUs)) {
      waitingUs = NEVER;
      vainMarkers++;
      add(view.envelopes().marker());
    }
  }

  /** A6: whether a proof is wanted that only a new entry will bring. */
  private boolean isStranded(boolean owesEarlier, long roundTripUs) {
    Stability stability = view.stability();
    if (stability.proved() > proved) {
      proved = stability.proved();
      vainMarkers = 0;
    }
    boolean wantsProof = owesEarlier || !view.pending().isEmpty() || view.hold().sinceUs() != NEVER;
    if (!wantsProof || view.pending().hasUnordered() || stability.awaitsKeys()) {
      waitingUs = NEVER;
      return false;
    }
    if (owesEarlier && !marked && !stability.hasOwnEntries()) {
      return true;
    }
    long progress = stability.isPastOwnEntries() ? Long.MAX_VALUE : stability.stable();
    waitingUs = progress == lastProgress ? Math.min(waitingUs, station.nowUs()) : station.nowUs();
    lastProgress = progress;
    // A total that is following this member to a new parent needs no more than the shorter time.
    long patienceUs =
        stability.isPastOwnEntries() ? Promised.FADE_US + 2 * roundTripUs : Promised.SPLIT_US;
    return station.agenda.due(waitingUs + (patienceUs << vainMarkers));
  }

  private void add(Entry entry) {
    view.pending().addWithoutOutcome(entry);
    submit.accept(entry);
  }
}
