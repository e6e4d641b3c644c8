package harrow.bridge;

import harrow.bridge.Retained.Value;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Priority;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Decides which retained value this bridge serves on each topic. A value that is delivered in the
 * view in which it was published replaces the one before it, unless its bridge knows it to be
 * older. Any other must win by its lineage or its age, in a {@link Reconciliation}.
 */
final class Values {
  /** In place of a round, marks a value that could not go out. */
  private static final String KEPT = "kept";

  private final Clocks clocks;
  private final Groups groups;
  private final Consumer<Publication> subscribers;
  private final BiPredicate<Stamp, Value> mayBeItsWill;
  private final Retained retained;
  private final LateValues late = new LateValues();
  private final Map<String, Reconciliation> rounds = new HashMap<>();
  private final Map<String, Displaced> displaced = new HashMap<>();

  /** When this bridge was last put out of each group. */
  private final Map<String, Stamp> left = new HashMap<>();

  /** What it had yet to undo then. */
  private final Map<String, List<Reconciliation.Undoing>> owed = new HashMap<>();

  private boolean stopping;

  Values(
      Clocks clocks,
      Groups groups,
      Consumer<Publication> subscribers,
      BiPredicate<Stamp, Value> mayBeItsWill,
      Consumer<String> log) {
    this.mayBeItsWill = mayBeItsWill;
    this.retained = new Retained(clocks::nowMs, log);
    this.clocks = clocks;
    this.groups = groups;
    this.subscribers = subscribers;
  }

  /** The stamp is of its arrival, so that no later value is undone by one that was kept waiting. */
  Envelope.Stamped stamp(Publication publication, Stamp stamp) {
    List<Stamp> replaced =
        served(publication.topic())
            .filter(value ->
                clocks.nowMs() - stamp.madeMs() <= Clocks.TICK_MS
                    || value.sinceMs() <= stamp.madeMs())
            .map(value -> value.lineage().stamp())
            .stream()
            .toList();
    String view = round(publication.group()).map(Reconciliation::view).orElse("");
    return new Envelope.Stamped(
        publication, stamp, Optional.of(new Occasion(view, replaced)), false);
  }

  /** Returns how a publication ends, given that its message has ended so. */
  CompletableFuture<Outcome> outcome(Envelope.Stamped stamped, Outcome sent) {
    Publication publication = stamped.publication();
    Stamp stamp = stamped.stamp();
    if (publication.retain()
        && sent instanceof Outcome.Confirmed
        && left.get(publication.group()) instanceof Stamp leftAt
        && leftAt.covers(stamp)
        && served(publication.topic()).filter(value -> value.lineage().covers(stamp)).isEmpty()) {
      // A client that was put out of a group still gets its outcomes, but not the messages.
      Lineage lineage =
          new Lineage(stamp, stamped.occasion().map(Occasion::replaced).orElse(List.of()));
      settle(new Value(Envelope.asCarried(publication), lineage, stamp.madeMs(), ""));
      round(publication.group()).ifPresent(Reconciliation::ask);
    }
    return late.outcome(stamp, sent);
  }

  List<Publication> matching(String filter) {
    Map<String, Value> served = new LinkedHashMap<>();
    retained.matching(filter).forEach(value -> served.put(value.topic(), value));
    late.all().stream()
        .filter(value -> Topics.matches(filter, value.topic()))
        .forEach(value -> served.put(value.topic(), value));
    long nowMs = clocks.nowMs();
    return served.values().stream()
        .filter(value -> value.publication().body().length > 0)
        .flatMap(value -> value.servedAt(nowMs).stream())
        .toList();
  }

  /** It competes by its age, since its client may publish at another bridge meanwhile. */
  void keepUnsent(Envelope.Stamped stamped) {
    Publication publication = Envelope.asCarried(stamped.publication());
    Stamp stamp = stamped.stamp();
    Lineage lineage =
        new Lineage(stamp, stamped.occasion().map(Occasion::replaced).orElse(List.of()));
    Value value = new Value(publication, lineage, stamp.madeMs(), KEPT);
    if (served(value.topic()).map(held -> value.against(held)).orElse(value).isCopyOf(value)) {
      replace(value);
    }
    round(publication.group()).ifPresent(Reconciliation::ask);
  }

  boolean isIn(String group) {
    return rounds.containsKey(group);
  }

  boolean isUnsent(String topic) {
    return retained.on(topic).filter(value -> value.round().equals(KEPT)).isPresent();
  }

  /** For this bridge's own topics, which no other has. */
  void keepLocal(Publication publication) {
    replace(new Value(publication, new Lineage(clocks.stamp(), List.of()), clocks.nowMs(), ""));
  }

  /** Returns whether nothing is left to put right. */
  boolean stop() {
    stopping = true;
    return !isUndoing();
  }

  boolean isUndoing() {
    return rounds.values().stream().anyMatch(Reconciliation::isUndoing);
  }

  void tick() {
    rounds.values().forEach(Reconciliation::tick);
    rounds.forEach((group, round) -> displaced(group).tick(round));
    giveUpOverdue();
  }

  void onView(Event.View view) {
    Optional<Reconciliation> last = round(view.group());
    List<Reconciliation.Undoing> undoings =
        last.map(Reconciliation::end)
            .or(() -> Optional.ofNullable(owed.remove(view.group())))
            .orElse(List.of());
    clocks.onView();
    if (last.isPresent() && !last.get().isContinuedBy(view)) {
      retained.onParting(view.group());
    }
    begin(
        view.group(), Reconciliation.in(view, last.isEmpty(), undoings, clocks, retained, groups));
  }

  void onLeft(String group) {
    left.put(group, clocks.stamp());
    retained.onParting(group);
    Optional.ofNullable(rounds.remove(group)).ifPresent(last -> owed.put(group, last.end()));
    for (Value own : late.owed(group)) {
      settle(own);
      late.told(own, Optional.of(new Outcome.Unknown()));
    }
  }

  void onMessage(Event.Message message, Envelope.Content content) {
    Optional<Reconciliation> current = round(message.group());
    String round = current.map(Reconciliation::round).orElse("");
    rounds.values().forEach(Reconciliation::retry);
    long dateMs = Math.min(clocks.nowMs(), message.dateMs().orElse(Long.MAX_VALUE));
    switch (content) {
      case Publication publication when !publication.retain() -> {
        // Nobody is told of one that expires, so no estimate may count.
        long nowMs = clocks.nowMs();
        publication.after(nowMs - message.sureDateMs().orElse(nowMs)).ifPresent(subscribers);
      }
      case Publication publication -> {
        Lineage lineage = new Lineage(new Stamp(message.view(), message.seq()), List.of());
        replace(new Value(publication, lineage, clocks.nowMs(), round));
      }
      case Envelope.Stamped stamped when !stamped.publication().retain() ->
          subscribers.accept(stamped.publication());
      case Envelope.Stamped(
              Publication publication,
              Stamp stamp,
              Optional<Occasion> occasion,
              boolean stop) -> {
        current.ifPresent(Reconciliation::askIfMissed);
        long sinceMs = clocks.read(stamp, dateMs);
        long sureMs = message.sureDateMs().orElse(sinceMs);
        if (current.isEmpty() || occasion.stream().allMatch(o -> o.view().equals(message.view()))) {
          replace(
              new Value(publication, new Lineage(stamp, List.of()), sinceMs, round, sureMs, stop),
              occasion.map(Occasion::replaced).orElse(List.of()));
        } else {
          Lineage lineage = new Lineage(stamp, occasion.orElseThrow().replaced());
          // A bridge that was not in the group could not name what it replaced, and ages are rough.
          long benefitMs = occasion.orElseThrow().view().isEmpty() ? Clocks.PRECISION_MS : 0;
          onLate(
              new Value(publication, lineage, sinceMs + benefitMs, "", sureMs, stop),
              current.get());
        }
      }
      case Envelope.Ask ask -> {
        long askedMs = clocks.read(ask.stamp(), dateMs);
        current.ifPresent(last -> begin(message.group(), last.onAsk(message.seq(), askedMs)));
      }
      case Envelope.Digest digest -> {
        long madeMs = clocks.read(digest.stamp(), dateMs);
        current
            .filter(each -> each.includes(digest))
            .ifPresent(each ->
                displaced(message.group())
                    .onDigest(digest.stamp().author(), each.agreesWith(digest), round));
        current.ifPresent(each -> each.onDigest(digest, madeMs));
      }
      case Envelope.Undo undo ->
          current.ifPresent(each ->
              change(
                  undo.by().publication(), () -> each.onUndo(undo, dateMs, message.sureDateMs())));
      case Envelope.Again again ->
          current.ifPresent(each ->
              change(again.publication(), () -> each.onAgain(again, dateMs, message.sureDateMs())));
    }
  }

  private void begin(String group, Reconciliation round) {
    rounds.put(group, round);
    late.owed(group).forEach(own -> tell(own, round));
  }

  private void replace(Value value) {
    replace(value, List.of());
  }

  private void replace(Value value, List<Stamp> named) {
    if (!announce(value)) {
      return;
    }
    Optional<Value> held = retained.on(value.topic());
    retained.keep(held.map(value::replacing).orElse(value));
    late.remove(value.topic());
    // A stopping bridge's clients move to others at once, so its wills give way however brief the
    // wait.
    boolean waited = stopping || clocks.nowMs() - value.sinceMs() > Clocks.PRECISION_MS;
    String group = value.publication().group();
    if (held.isPresent()
        && !value.round().equals(KEPT)
        && rounds.get(group) instanceof Reconciliation round) {
      displaced(group).onReplaced(held.get(), value, named, round.round());
      if (waited) {
        // A will's date is late by its trip, and its client can be back here in less time.
        long doubtMs =
            mayBeItsWill.test(value.lineage().stamp(), held.get()) ? Clocks.PRECISION_MS : 0;
        round.giveWay(value, held.get(), doubtMs, stopping ? Priority.URGENT : Priority.BULK);
      }
    }
  }

  private void onLate(Value value, Reconciliation round) {
    if (announce(value) && served(value.topic()).filter(value::isCopyOf).isEmpty()) {
      late.add(value, clocks.nowMs());
      giveUpOverdue();
    }
    if (value.lineage().stamp().author().equals(clocks.self())) {
      late.owe(value);
      tell(value, round);
    }
  }

  /** Hands a delivered value to the subscribers, and returns whether they may be left with it. */
  private boolean announce(Value value) {
    value.publication().after(clocks.nowMs() - value.sureMs()).ifPresent(subscribers);
    // A resend came after its successor. Subscribers may lack it, but must not be left with it.
    Optional<Value> successor =
        served(value.topic())
            .filter(served -> served.hasReplaced(value))
            .or(() -> retained.on(value.topic()).filter(held -> held.hasReplaced(value)));
    successor.flatMap(_ -> served(value.topic())).ifPresent(this::offer);
    return successor.isEmpty();
  }

  /** The lineage that it sends makes all choose alike, even between two values of one moment. */
  private void tell(Value own, Reconciliation round) {
    if (round.isAlone()) {
      settle(own);
      late.told(own, Optional.empty());
    } else {
      round.tell(better(own), () -> late.told(own, Optional.empty()));
    }
  }

  private void settle(Value own) {
    change(own.publication(), () -> retained.keepIfSure(better(own)));
  }

  private Value better(Value own) {
    return retained.on(own.topic()).map(held -> held.against(own)).orElse(own);
  }

  /** A loser goes into no lineage, since its bridge may yet return and show that it was later. */
  private void giveUpOverdue() {
    for (Optional<LateValues.Late> next; (next = late.overdue(clocks.nowMs())).isPresent(); ) {
      LateValues.Late overdue = next.get();
      Value value = overdue.value();
      change(
          value.publication(),
          () -> {
            late.remove(value.topic());
            overdue.against(retained.on(value.topic())).ifPresent(retained::keepIfSure);
          });
      round(value.publication().group()).ifPresent(Reconciliation::ask);
    }
  }

  /** Does something to a topic's value, and tells the subscribers if another is served after it. */
  private void change(Publication onTopic, Runnable change) {
    String topic = onTopic.topic();
    Optional<Value> before = served(topic);
    change.run();
    if (late.on(topic).flatMap(each -> retained.on(topic).filter(v -> v.knows(each))).isPresent()) {
      late.remove(topic);
    }
    served(topic)
        .filter(after ->
            before.map(old -> !old.isCopyOf(after)).orElse(after.publication().body().length > 0))
        .ifPresent(this::offer);
  }

  /** A correction goes to its own publisher too, which may have heard another value since. */
  private void offer(Value value) {
    value.servedAt(clocks.nowMs()).map(Publication::withoutOrigin).ifPresent(subscribers);
  }

  private Optional<Value> served(String topic) {
    return late.on(topic).or(() -> retained.on(topic));
  }

  private Displaced displaced(String group) {
    return displaced.computeIfAbsent(group, _ -> new Displaced(clocks, retained));
  }

  private Optional<Reconciliation> round(String group) {
    return Optional.ofNullable(rounds.get(group));
  }
}
