package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Entry;
import harrow.protocol.ordering.Outbox.Held;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This member's messages in one view that have gone out and have no outcome yet (O6). */
public final class Pending {
  /** The most that a sender keeps without an outcome. */
  private static final int MAX_WEIGHT = 1 << 20;

  private static final long STUCK_US = Promised.HEAL_US;
  private static final int MAX_DOUBLINGS = 2;

  /**
   * Only the last entry of a message has its send.
   *
   * @param ahead the weight that its lane had waiting when it was sealed
   */
  private record Unordered(@Nullable Held held, Entry entry, long sentUs, int ahead) {
    @Nullable Long token() {
      return held == null ? null : held.send().token();
    }
  }

  /** The messages of one priority that have yet to be numbered. */
  private static final class Lane {
    final ArrayDeque<Unordered> unordered = new ArrayDeque<>(2);
    int weight;

    /** The weight, as they were held, of the sends that have been numbered. */
    long numbered;

    long progressUs;
    long repeatedUs = LONG_AGO;
    int repeats;

    long sinceUs() {
      return unordered.isEmpty() ? NEVER : unordered.element().sentUs;
    }
  }

  private record Ordered(@Nullable Long token, int weight, long position, long seq) {}

  private final Station station;
  private final String group;
  private final String view;
  private final Admission admission;
  private final Map<Priority, Lane> lanes = new EnumMap<>(Priority.class);
  private final ArrayDeque<Ordered> ordered = new ArrayDeque<>(2);
  private int weight;
  private int unorderedWeight;
  private long orderedWeight;
  private int messages;
  private boolean impersonated;
  private long calledUs = NEVER;

  /** What is stable, and when that last grew or began to be waited for. */
  private long stable;

  private long advancedUs;

  Pending(View.Context context, String view) {
    station = context.station();
    group = context.group();
    admission = context.admission();
    this.view = view;
  }

  /**
   * Whether memory allows one more. Waiting bulk takes none from the others, and urgent has some of
   * its own.
   */
  boolean hasRoom(Priority priority) {
    int passed = priority == Priority.BULK ? 0 : lane(Priority.BULK).weight;
    return (weight - passed < MAX_WEIGHT && unorderedWeight - passed < admission.room())
        || (priority == Priority.URGENT
            && lane(priority).weight < Admission.LEAST_ROOM
            && weight - unorderedWeight < Sequencer.MAX_UNSTABLE_WEIGHT);
  }

  /** How much more memory would allow, if the limit did. */
  int spareMemory() {
    return Math.max(0, Math.min(MAX_WEIGHT - weight, admission.room() - unorderedWeight));
  }

  private Lane lane(Priority priority) {
    return lanes.computeIfAbsent(priority, _ -> new Lane());
  }

  /** Whether this sender's share of the limit lets that send out. */
  boolean admits(Send send) {
    int ahead =
        switch (send.priority()) {
          case URGENT -> lane(Priority.URGENT).weight;
          case NORMAL -> unorderedWeight - lane(Priority.BULK).weight;
          case BULK -> unorderedWeight;
        };
    return admission.admits(send, lane(send.priority()).sinceUs(), ahead);
  }

  long numbered(Priority priority) {
    return lane(priority).numbered;
  }

  int unnumbered(Priority priority) {
    return lane(priority).weight;
  }

  /** How many sends have been waiting for their numbers for longer than a full queue explains. */
  public int overdue() {
    return (int)
        lanes.values().stream()
            .flatMap(lane -> lane.unordered.stream())
            .filter(each -> each.held != null)
            .filter(each -> station.nowUs() - each.sentUs > Promised.DEEPEST_QUEUE_US)
            .count();
  }

  /** Whether the group is behind with our messages of that priority. */
  boolean isLate(Priority priority) {
    return admission.isLate(priority, lane(priority).sinceUs());
  }

  void add(Held send, List<Entry> pieces) {
    pieces.subList(0, pieces.size() - 1).forEach(piece -> enqueue(null, piece));
    enqueue(send, pieces.getLast());
    messages++;
  }

  private void enqueue(@Nullable Held send, Entry entry) {
    Lane lane = lane(entry.priority());
    if (lane.unordered.isEmpty()) {
      lane.progressUs = station.nowUs();
    }
    lane.unordered.add(new Unordered(send, entry, station.nowUs(), lane.weight));
    lane.weight += entry.weight();
    weight += entry.weight();
    unorderedWeight += entry.weight();
  }

  /** Whether a send would expire behind others of that weight, which have been held since then. */
  boolean wouldExpire(Send send, int held, long heldSinceUs) {
    return admission.foretellsExpiry(send, held, heldSinceUs);
  }

  /** Whether the last sends of a client that is going may exceed this sender's share. */
  boolean mayOverdraw() {
    return unorderedWeight < Admission.LEAST_ROOM;
  }

  /** A marker or an objection is repeated until it is numbered, and has no outcome. */
  void addWithoutOutcome(Entry entry) {
    enqueue(null, entry);
  }

  /** Whether an entry in our name is the next that we sent. Any member could have made it. */
  boolean isNext(Entry entry) {
    Unordered first = lane(entry.priority()).unordered.peek();
    return first != null
        && first.entry.counter() == entry.counter()
        && Arrays.equals(first.entry.sealed(), entry.sealed());
  }

  /** Our next entry has that place in the order. */
  void ordered(Entry entry, long position, long seq) {
    Lane lane = lane(entry.priority());
    Unordered first = lane.unordered.remove();
    lane.repeats = 0;
    lane.progressUs = station.nowUs();
    lane.weight -= entry.weight();
    lane.numbered += first.held == null ? 0 : first.held.weight();
    if (first.held != null || entry.isMarker()) {
      admission.onNumbered(entry.priority(), entry.weight(), station.nowUs() - first.sentUs);
    }
    if (entry.priority() == Priority.NORMAL) {
      admission.onQueued(Math.max(first.ahead, lane.weight), station.nowUs() - first.sentUs);
    }
    unorderedWeight -= entry.weight();
    orderedWeight += entry.weight();
    if (entry.isMarker()) {
      weight -= entry.weight();
    } else {
      advancedUs = ordered.isEmpty() ? station.nowUs() : advancedUs;
      ordered.add(new Ordered(first.token(), entry.weight(), position, seq));
    }
  }

  /**
   * O2: submits again what has not been numbered, in every lane or only in those that are stuck.
   */
  void repeat(boolean all, Consumer<Entry> submit) {
    if (!hasUnordered()) {
      return;
    }
    for (Lane lane : lanes.values()) {
      if (all || isStuck(lane)) {
        lane.unordered.forEach(message -> submit.accept(message.entry));
      }
    }
  }

  /**
   * True once each time that nothing of it has come back for too long. Only a full queue on the way
   * drops a message unseen, and ours may as well be waiting in one, so it backs off.
   */
  private boolean isStuck(Lane lane) {
    if (lane.unordered.isEmpty()
        || !station.agenda.due(
            Math.max(lane.progressUs, lane.repeatedUs) + (STUCK_US << lane.repeats))) {
      return false;
    }
    lane.repeatedUs = station.nowUs();
    lane.repeats = Math.min(lane.repeats + 1, MAX_DOUBLINGS);
    return true;
  }

  /** Since when some message has been waiting for its next step, with none ahead of it. */
  public long waitingSinceUs() {
    long sinceUs = ordered.isEmpty() ? NEVER : advancedUs;
    for (Lane lane : lanes.values()) {
      sinceUs = Math.min(sinceUs, lane.unordered.isEmpty() ? NEVER : lane.progressUs);
    }
    return sinceUs;
  }

  /** Progress past our first message is none of ours: that one lacks only its proof. */
  void onStable(long position) {
    if (position > stable && (ordered.isEmpty() || ordered.element().position > stable)) {
      advancedUs = station.nowUs();
    }
    stable = Math.max(stable, position);
  }

  /** Every member but the missing is proved to have delivered up to that position. */
  public void settleUpTo(long position, List<String> missing) {
    while (!ordered.isEmpty() && ordered.element().position <= position) {
      Ordered message = ordered.remove();
      weight -= message.weight;
      advancedUs = station.nowUs();
      end(
          message.token,
          missing.isEmpty()
              ? new Result.Stable(view, message.seq)
              : new Result.Partial(view, message.seq, missing));
    }
  }

  /**
   * A message has been delivered in our name that was not the next that we sent. It may be a later
   * one of ours, or a copy of one, so none is any longer known to be undelivered.
   */
  void onImpersonated() {
    impersonated = true;
  }

  boolean wasImpersonated() {
    return impersonated;
  }

  /** O8: the view has been delivered up to its cut. */
  void onCut() {
    long sinceUs = lanes.values().stream().mapToLong(Lane::sinceUs).min().orElse(NEVER);
    admission.onViewEnded(orderedWeight, unorderedWeight, sinceUs);
  }

  /** V23: a call for newcomers has come. */
  public void onCalled() {
    calledUs = Math.min(calledUs, station.nowUs());
  }

  public void onCalledOff() {
    calledUs = NEVER;
  }

  /**
   * V22: gives up those of the unnumbered messages, whose outcomes another view will give.
   * Newcomers are shown none that was sent before they were called.
   */
  List<Held> recall(Predicate<Send> wanted, boolean forNewcomers) {
    return recall((held, sentUs) ->
        !impersonated
            && station.nowUs() <= held.untilUs()
            && (!forNewcomers || sentUs >= calledUs || held.send().insists())
            && wanted.test(held.send()));
  }

  /** O5: the same for those that go again whoever may have them. */
  List<Held> recallInsistent() {
    return recall((held, _) -> held.send().insists());
  }

  private List<Held> recall(BiPredicate<Held, Long> wanted) {
    List<Held> sends = new ArrayList<>();
    for (Lane lane : lanes.values()) {
      for (int count = lane.unordered.size(); count > 0; count--) {
        Unordered next = lane.unordered.remove();
        if (next.held != null && wanted.test(next.held, next.sentUs)) {
          sends.add(next.held);
          messages--;
          next = new Unordered(null, next.entry, next.sentUs, next.ahead);
        }
        lane.unordered.add(next);
      }
    }
    return sends;
  }

  /** The view is over here, and what has not come back never will. */
  public void abandonUnordered(boolean proved) {
    for (Lane lane : lanes.values()) {
      lane.unordered.forEach(
          lost -> end(lost.token(), new Result.Unknown(view, proved && !impersonated)));
    }
    lanes.clear();
    weight -= unorderedWeight;
    unorderedWeight = 0;
  }

  /** Whether they weigh no more than about the longest message. */
  public boolean isOneMessageAtMost() {
    return weight <= Payload.MAX_BYTES + Envelopes.PIECE_BYTES;
  }

  /** Whether any entry has yet to come back in the order. */
  boolean hasUnordered() {
    return unorderedWeight > 0;
  }

  /** Whether any send has yet to be given its outcome. */
  public boolean owesOutcomes() {
    return messages > 0;
  }

  public boolean isEmpty() {
    return weight == 0;
  }

  private void end(@Nullable Long token, Result result) {
    if (token != null) {
      messages--;
      station.effects.emit(new Event.Outcome(group, token, result));
    }
  }
}
