package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.bridge.Retained.Value;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Send;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Brings a group's bridges to the same retained values. One round begins with each view, and
 * another whenever a bridge that missed the beginning of one, or may have read it late, asks for
 * it.
 *
 * <p>Each announces a digest of what it held when the round began. If they differ, the first to
 * announce each digest sends its values again, with their lineages and their ages at that moment.
 * On each topic a value beats those that it replaced, and of the rest the youngest wins. All see
 * the same ages in the same order, so they agree whatever their clocks say. What is published in
 * the round itself is taken for younger than any. The {@link LateValues} from before the view are
 * sent again by their own bridges.
 */
final class Reconciliation {
  private static final long FIRST = 0;

  /** Matches no digest or value, since their ages count from a moment that this bridge missed. */
  private static final long MISSED = -1;

  /** The round of a digest that only bears a stamp. */
  private static final long NONE = -2;

  /** In place of a round, marks a value that was restored, and up to which stamp. */
  private static final String RESTORED = "restored ";

  /** A speaker sends a value each round trip. Each bridge adds up to as much, so one goes first. */
  private static final long PATIENCE_MS = 10_000;

  /** In a quiet group no delivery shows that the node has room again. */
  private static final long RETRY_MS = 1000;

  /** Clocks drift by a third of a second in this time, so that ages stay within their precision. */
  private static final long SILENCE_MS = 30 * 60_000;

  private record Redating(Stamp stamp, long dateMs) {}

  record Undoing(Stamp upTo, Value by) {}

  private final Event.View view;
  private final long round;
  private final Clocks clocks;
  private final Retained retained;
  private final Groups groups;
  private final List<Value> brought;
  private final String digest;

  /** By topic, the values that this bridge brought and has not yet heard sent again. */
  private final Map<String, Value> unheard = new HashMap<>();

  /** By topic, those that it has yet to send again if it is to speak, the next first. */
  private final SequencedMap<String, Value> unsent = new LinkedHashMap<>();

  /** For those topics, the winner among what every bridge has heard. */
  private final Map<String, Value> rivals = new HashMap<>();

  /**
   * At most the digest, one value of the set, each late one, and an undoing for each topic. The
   * rounds of one view share them.
   */
  private final List<Runnable> retries;

  /** Those that are not yet confirmed. The rounds of one view share them. */
  private final List<Undoing> undoings;

  /** By topic, what was sent again and seemed younger by its age than by the nodes' date. */
  private final Map<String, Redating> redated = new HashMap<>();

  /** The moment from which all bridges count ages. */
  private long beganMs;

  /** Whether that is fixed. A view can reach bridges seconds apart, so at first it is not. */
  private boolean anchored;

  private long progressMs;
  private long refusedMs;
  private long stampedMs;
  private boolean asked;
  private boolean announced;
  private Optional<String> speaker = Optional.empty();
  private boolean differs;
  private boolean resending;
  private boolean ended;

  private Reconciliation(
      Event.View view,
      long round,
      List<Undoing> undoings,
      List<Runnable> retries,
      Clocks clocks,
      Retained retained,
      Groups groups) {
    this.undoings = undoings;
    this.retries = retries;
    this.view = view;
    this.round = clocks.mayBeBehind() ? MISSED : round;
    this.clocks = clocks;
    this.beganMs = clocks.nowMs();
    refusedMs = beganMs;
    stampedMs = beganMs;
    this.retained = retained;
    this.groups = groups;
    retained.onRound(view.group());
    brought = retained.of(view.group());
    brought.forEach(value -> unheard.put(value.publication().topic(), value));
    brought.forEach(value -> unsent.put(value.topic(), value));
    String ids =
        brought.stream().map(v -> v.lineage().summary()).sorted().collect(Collectors.joining(" "));
    digest = UUID.nameUUIDFromBytes(ids.getBytes(UTF_8)).toString();
  }

  /** Begins with a view, or where this bridge came into it, and takes over what is still owed. */
  static Reconciliation in(
      Event.View view,
      boolean joining,
      List<Undoing> owed,
      Clocks clocks,
      Retained retained,
      Groups groups) {
    boolean whole = view.nextSeq() == 1;
    // The view that a bridge joins may be an old one in which nothing has been said.
    Reconciliation first =
        new Reconciliation(
            view,
            whole && !joining ? FIRST : MISSED,
            new ArrayList<>(),
            new ArrayList<>(),
            clocks,
            retained,
            groups);
    owed.forEach(each -> first.undo(each.upTo(), each.by()));
    // Others that hold values say so in each view, unless their node is alone in it.
    if (!whole || (joining && view.members().size() == 1) || !owed.isEmpty()) {
      // What it missed may have replaced its values, and the others may lack some of them.
      first.ask();
    } else if (!first.brought.isEmpty() && view.members().size() > 1) {
      first.open();
    }
    return first;
  }

  /** Asks every bridge for a new round. */
  void ask() {
    if (!asked) {
      asked = true;
      Stamp stamp = clocks.stamp();
      send(Envelope.wrap(view.group(), new Envelope.Ask(stamp)), stamp.madeMs(), () -> {});
    }
  }

  void askIfMissed() {
    if (round == MISSED) {
      ask();
    }
  }

  private void open() {
    if (round == MISSED) {
      ask();
    } else {
      announce();
    }
  }

  /** Ends this round, and returns the one that the ask with this number begins. */
  Reconciliation onAsk(long seq, long dateMs) {
    end();
    Reconciliation next =
        new Reconciliation(view, seq, undoings, retries, clocks, retained, groups);
    next.anchor(dateMs);
    if (!next.brought.isEmpty()) {
      next.open();
    }
    return next;
  }

  private void anchor(long atMs) {
    beganMs = anchored ? beganMs : Math.min(beganMs, atMs);
    anchored = true;
  }

  String round() {
    return view.view() + "/" + round;
  }

  String view() {
    return view.view();
  }

  boolean isContinuedBy(Event.View next) {
    return next.movedWith().containsAll(view.members());
  }

  /** A second bridge at the same node would have asked for a round. */
  boolean isAlone() {
    return view.members().size() == 1 && round == FIRST;
  }

  /** Sends one value with its age, ahead of any whole set, and says if this side has got it. */
  void tell(Value value, Runnable confirmed) {
    if (round == MISSED) {
      ask();
      return;
    }
    Send send = Send.of(view.group(), Envelope.wrap(againOf(value))).dated(value.sinceMs());
    send(
        send,
        false,
        outcome -> {
          // One that came after the end of the round was ignored.
          if (outcome instanceof Outcome.Confirmed && !ended) {
            confirmed.run();
          }
        });
  }

  private void announce() {
    announced = true;
    OptionalLong droppedAgeMs =
        retained.droppedMs(view.group()).stream().map(atMs -> beganMs - atMs).findAny();
    Stamp stamp = clocks.stamp();
    Envelope.Digest own = new Envelope.Digest(round, digest, stamp, droppedAgeMs);
    send(Envelope.wrap(view.group(), own), stamp.madeMs(), () -> {});
  }

  boolean includes(Envelope.Digest heard) {
    return round != MISSED && heard.round() == round;
  }

  boolean agreesWith(Envelope.Digest heard) {
    return heard.digest().equals(digest);
  }

  void onDigest(Envelope.Digest heard, long dateMs) {
    askIfMissed();
    if (heard.round() != round) {
      return;
    }
    anchor(dateMs);
    progressMs = clocks.nowMs();
    if (!agreesWith(heard)) {
      differs = true;
      heard.droppedAgeMs().ifPresent(ageMs -> retained.dropBefore(view.group(), beganMs - ageMs));
    } else if (speaker.isEmpty()) {
      speaker = Optional.of(heard.stamp().author());
    }
    if (!announced && speaker.isEmpty()) {
      announce();
    }
    if (differs && !resending && speaker.equals(Optional.of(clocks.self()))) {
      resending = true;
      resend();
    }
  }

  /**
   * Takes over from a speaker that has fallen silent. Its node may stay, so no view need follow.
   */
  void tick() {
    if (clocks.nowMs() - refusedMs >= RETRY_MS) {
      retry();
    }
    if (clocks.nowMs() - stampedMs >= SILENCE_MS) {
      showClock();
    }
    long patienceMs = PATIENCE_MS + Math.floorMod(clocks.self().hashCode(), PATIENCE_MS);
    if (differs && !resending && !unheard.isEmpty() && clocks.nowMs() - progressMs > patienceMs) {
      resending = true;
      unsent.keySet().retainAll(unheard.keySet());
      resend();
    }
  }

  /**
   * Only by a recent stamp can the others tell that a later one has waited in the network. It goes
   * as a digest of no round, and not in a group that retains nothing.
   */
  private void showClock() {
    Stamp stamp = clocks.stamp();
    stampedMs = stamp.madeMs();
    if (view.members().size() > 1 && retained.holdsAny(view.group())) {
      Envelope.Digest bare = new Envelope.Digest(NONE, "", stamp, OptionalLong.empty());
      send(Envelope.wrap(view.group(), bare), stampedMs, () -> {});
    }
  }

  /** One at a time, so that the sensors' own publications keep their room in the client. */
  private void resend() {
    while (!ended && !unsent.isEmpty()) {
      Value value = unsent.pollFirstEntry().getValue();
      Payload payload = Envelope.wrap(againOf(value));
      if (payload.bytes().length <= Payload.MAX_BYTES) {
        send(payload, value.sinceMs(), this::resend);
        return;
      }
    }
  }

  void onAgain(Envelope.Again again, long dateMs, OptionalLong sureMs) {
    askIfMissed();
    if (again.round() != round) {
      return;
    }
    String topic = again.publication().topic();
    anchored = true;
    Value heard = valueOf(again, dateMs, sureMs);
    Optional<Value> held = retained.on(topic);
    int owed = unheard.size();
    Value next = choose(topic, held, heard);
    if (unheard.size() < owed) {
      progressMs = clocks.nowMs();
    }
    if (!next.isCopyOf(heard) && unsent.get(topic) instanceof Value better) {
      // Other bridges serve the loser until they have this one.
      unsent.putFirst(topic, better);
    }
    // A late value may have been kept here since the round began.
    retained.keepIfSure(
        held.filter(each -> !next.knows(each)).map(next::against).orElse(next), again.elsewhere());
    if (next.isCopyOf(heard) && heard.sinceMs() > dateMs + Clocks.PRECISION_MS) {
      retained
          .on(topic)
          .ifPresent(_ -> redated.put(topic, new Redating(heard.lineage().stamp(), dateMs)));
    }
    if (next.isCopyOf(heard) || !unheard.containsKey(topic)) {
      retained.hadItsTurn(topic);
    }
  }

  /**
   * A value that has waited, as behind a backlog, has taken the place of another. If it is this
   * bridge's, and the other was published later by more than the doubt, that one is restored.
   */
  void giveWay(Value fresh, Value old, long doubtMs, Priority priority) {
    Stamp before = new Stamp(clocks.self(), (old.sinceMs() - doubtMs) * 1000 - 1);
    if (before.covers(fresh.lineage().stamp())
        && !old.lineage().stamp().author().equals(clocks.self())) {
      undo(before, old, priority);
    }
  }

  void undo(Stamp upTo, Value by) {
    undo(upTo, by, Priority.BULK);
  }

  private void undo(Stamp upTo, Value by, Priority priority) {
    Payload payload = Envelope.wrap(new Envelope.Undo(upTo, againOf(by)));
    if (payload.bytes().length <= Payload.MAX_BYTES) {
      Undoing undoing = new Undoing(upTo, by);
      undoings.add(undoing);
      send(
          Send.of(view.group(), payload).withPriority(priority).dated(by.sinceMs()),
          true,
          outcome -> {
            if (outcome instanceof Outcome.Confirmed) {
              undoings.remove(undoing);
            }
          });
    }
  }

  boolean isUndoing() {
    return !undoings.isEmpty();
  }

  void onUndo(Envelope.Undo undo, long dateMs, OptionalLong sureMs) {
    String topic = undo.by().publication().topic();
    if (!(retained.on(topic).orElse(null) instanceof Value held)) {
      return;
    }
    Value told = valueOf(undo.by(), dateMs, sureMs);
    // More of that bridge's values may still be on their way.
    Lineage lineage = told.lineage().replacing(new Lineage(undo.upTo(), List.of()));
    Value by =
        new Value(
            told.publication(), lineage, told.sinceMs(), RESTORED + undo.upTo(), told.sureMs());
    if (held.isCopyOf(by)) {
      retained.keep(held.replacing(by));
    } else if (givesWay(held, undo)) {
      unheard.remove(topic);
      rivals.remove(topic);
      retained.keep(by);
    } else {
      // Another value has come between. It may have waited too, which only its own bridge knows.
      undoIfOlder(held, by);
    }
  }

  private void undoIfOlder(Value held, Value other) {
    Stamp before = new Stamp(clocks.self(), (other.sinceMs() - Clocks.PRECISION_MS) * 1000);
    if (before.covers(held.lineage().stamp())) {
      undo(before, other);
    }
  }

  /**
   * Whether one bridge's clock, and so every bridge, shows that it is older than what is restored.
   */
  private static boolean givesWay(Value held, Envelope.Undo undo) {
    Stamp stamp = held.lineage().stamp();
    return undo.upTo().covers(stamp)
        || undo.by().lineage().stamp().covers(stamp)
        || (held.round().startsWith(RESTORED)
            && !stamp.covers(undo.by().lineage().stamp())
            && undo.upTo().covers(Stamp.parse(held.round().substring(RESTORED.length()))));
  }

  private Envelope.Again againOf(Value value) {
    return new Envelope.Again(
        round,
        value.publication(),
        value.lineage(),
        beganMs - value.sinceMs(),
        retained.isHeldElsewhere(value.topic()),
        // A node takes a date that is yet to come for now.
        value.sureMs() - Math.min(value.sinceMs(), clocks.nowMs()));
  }

  private Value valueOf(Envelope.Again again, long dateMs, OptionalLong sureMs) {
    boolean shared = round != MISSED && again.round() == round;
    long sinceMs = shared ? Math.min(clocks.nowMs(), beganMs - again.ageMs()) : dateMs;
    long expiringMs = sureMs.orElse(sinceMs) + again.sparedMs();
    return new Value(again.publication(), again.lineage(), sinceMs, "", expiringMs);
  }

  private Value choose(String topic, Optional<Value> held, Value heard) {
    // A copy from before an undoing still says that it replaced what was restored.
    if (held.filter(value -> value.round().startsWith(RESTORED) && value.knows(heard))
        .isPresent()) {
      unheard.remove(topic);
      return held.get().replacing(heard);
    }
    if (held.isPresent() && held.get().round().equals(round())) {
      unheard.remove(topic);
      Value fresh = held.get();
      if (!fresh.knows(heard)) {
        undoIfOlder(fresh, heard);
      }
      return heard.hasReplaced(fresh) ? heard.replacing(fresh) : fresh.replacing(heard);
    }
    Value own = unheard.get(topic);
    if (own == null) {
      return held.map(first -> first.against(heard)).orElse(heard);
    }
    Value agreed = rivals.merge(topic, heard, Value::against);
    if (own.lineage().summary().equals(heard.lineage().summary())) {
      unheard.remove(topic);
      rivals.remove(topic);
      return agreed;
    }
    // Only this bridge's clock has told its own value's age, so this choice is provisional.
    return own.against(agreed);
  }

  /** Returns the undoings that are not yet confirmed. */
  List<Undoing> end() {
    ended = true;
    // Not before, since within a round all must go by the same ages.
    redated.forEach((topic, truer) ->
        retained
            .on(topic)
            .filter(held ->
                held.lineage().stamp().equals(truer.stamp()) && held.sinceMs() > truer.dateMs())
            .ifPresent(held -> retained.keep(held.dated(truer.dateMs()))));
    redated.clear();
    return List.copyOf(undoings);
  }

  /** A busy node refuses bulk first, and each delivery shows that it may have room again. */
  void retry() {
    List<Runnable> due = List.copyOf(retries);
    retries.clear();
    due.forEach(Runnable::run);
  }

  private void send(Payload payload, long dateMs, Runnable next) {
    send(
        Send.of(view.group(), payload).withPriority(Priority.BULK).dated(dateMs),
        false,
        _ -> next.run());
  }

  private void send(Send send, boolean outlivesRound, Consumer<Outcome> next) {
    var _ =
        groups
            .send(send.onlyInView(view.view()))
            .thenAccept(outcome -> {
              if (outcome instanceof Outcome.Refused) {
                refusedMs = clocks.nowMs();
                retries.add(() -> {
                  if (outlivesRound || !ended) {
                    send(send, outlivesRound, next);
                  }
                });
              } else {
                next.accept(outcome);
              }
            });
  }
}
