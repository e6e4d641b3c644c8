package harrow.bridge;

import static harrow.client.HarrowException.PASSING;

import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Send;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The publications on their way into one group. Many are in flight at once, and they keep their
 * order through a change of view by go-back-N.
 *
 * <p>Each is handed to the node for the current view alone. When the next view comes, those that
 * the node has not delivered back never will be, so they are sent again ahead of all that waits.
 * Another side may have delivered the first copy, and knows the second by its {@link Envelope.Id}.
 * For one that has no id, see {@link Doubts}. Within a view the node keeps their order, since none
 * that would go again has a hold that runs out. Nor does one pass another that the node refuses, if
 * its client would send that again: those are {@link Send#inChain chained}.
 */
final class Lane {
  /** Overflow refuses the newest. */
  private static final long MOST_WAITING_BYTES = 32 << 20;

  /** How a node's refusal begins if the view that a send was for has ended. */
  private static final String VIEW_ENDED = "it was only for view";

  /** Its refusal of a send whose chain has broken. */
  static final String CHAIN_BROKEN = "an earlier request of its chain has failed";

  /** After so long at the node, a publication may be waiting for a disk that hangs. */
  private static final long PLAIN_WAIT_MS = 5000;

  private static final Verdict NO_DISK = Verdict.failure("the node's disk is not answering");

  private record Copy(
      Outgoing outgoing,
      Outgoing.Attempt attempt,
      int bytes,
      Optional<String> chain,
      long sentMs) {}

  private final String group;
  private final String run;
  private final Groups groups;
  private final Window.Share window;
  private final LongSupplier clock;
  private final Runnable whenRoom;
  private final OwnKept kept;
  private final DiskPulse disk;
  private final FairQueue<Outgoing> waiting = new FairQueue<>();

  /** These three are by number. A publication is numbered as it first leaves. */
  private final NavigableMap<Long, Copy> undelivered = new TreeMap<>();

  private final NavigableMap<Long, Copy> unconfirmed = new TreeMap<>();
  private final NavigableMap<Long, Outgoing> toResend = new TreeMap<>();

  /** By topic, the last value to have left, until it has its verdict. */
  private final Map<String, Outgoing> lastValues = new HashMap<>();

  private Event.@Nullable View view;
  private CompletableFuture<Verdict> joining = CompletableFuture.completedFuture(Verdict.SUCCESS);
  private long lastNumber;
  private long lastChain;
  private boolean paused;
  private boolean advancing;

  /**
   * @param whenRoom called when the window has gained room, which any lane may use
   */
  Lane(
      String group,
      Groups groups,
      Window.Share window,
      LongSupplier clock,
      Runnable whenRoom,
      OwnKept kept) {
    this.kept = kept;
    this.group = group;
    this.run = Envelope.newRun();
    this.groups = groups;
    this.window = window;
    this.clock = clock;
    this.whenRoom = whenRoom;
    this.disk = new DiskPulse(groups, group, clock);
  }

  CompletableFuture<Verdict> join() {
    if (view != null) {
      return CompletableFuture.completedFuture(Verdict.SUCCESS);
    }
    if (joining.isDone()) {
      CompletableFuture<Verdict> answer = new CompletableFuture<>();
      joining = answer;
      var _ = groups.join(group).thenAccept(refusal -> joined(refusal, answer));
    }
    return joining;
  }

  private void joined(Optional<String> refusal, CompletableFuture<Verdict> answer) {
    Verdict verdict = refusal.map(Verdict::notJoined).orElse(Verdict.SUCCESS);
    if (!verdict.succeeded() && view == null) {
      giveUp(verdict);
    }
    answer.complete(verdict);
  }

  void add(Outgoing outgoing) {
    int bytes = outgoing.queuedBytes();
    if (waiting.bytes() + bytes > MOST_WAITING_BYTES) {
      outgoing.verdict.complete(Verdict.failure("too many publications are waiting for " + group));
      return;
    }
    waiting.add(outgoing, bytes, outgoing.flows());
    var _ = join();
    advance();
  }

  /** Fails those with these verdicts that the node has never been given. */
  void withdraw(Set<CompletableFuture<Verdict>> verdicts, Verdict failure) {
    waiting.copy().stream()
        .map(each -> each.verdict)
        .filter(verdicts::contains)
        .forEach(verdict -> verdict.complete(failure));
  }

  /** Fails that client's publications if the first of them has long awaited a disk that hangs. */
  void giveUpOnDisk(String clientId) {
    NavigableMap<Long, Outgoing> left = new TreeMap<>(toResend);
    undelivered.forEach((number, copy) -> left.put(number, copy.outgoing()));
    left.values().removeIf(each -> !each.clientId.equals(clientId) || each.verdict.isDone());
    if (!left.isEmpty()
        && left.firstEntry().getValue().hasAwaitedDisk(Outgoing.DISK_MS, clock.getAsLong())
        && disk.hangs()) {
      Stream.concat(waiting.copy().stream(), left.values().stream())
          .filter(each -> each.clientId.equals(clientId))
          .forEach(each -> each.verdict.complete(NO_DISK));
    }
  }

  /** Whether nothing would be lost with it. */
  boolean isIdle() {
    return view == null && joining.isDone() && waiting.isEmpty() && toResend.isEmpty();
  }

  /** The retained topics whose values the node has been given, but has yet to deliver. */
  Stream<String> undeliveredValues() {
    return Stream.concat(
            undelivered.values().stream().map(Copy::outgoing), toResend.values().stream())
        .map(outgoing -> outgoing.publication)
        .filter(Publication::retain)
        .map(Publication::topic);
  }

  /** See {@link Window.Share#movedMs}. */
  long movedMs() {
    return window.movedMs();
  }

  Optional<Event.View> view() {
    return Optional.ofNullable(view);
  }

  /** Whether the kept message with that id is its own, and it will see to its delivery here. */
  boolean awaits(String id) {
    return kept.has(id);
  }

  private void passOnKept() {
    kept.passOnBefore(Math.min(firstOf(undelivered), firstOf(toResend)));
  }

  private static long firstOf(NavigableMap<Long, ?> byNumber) {
    return byNumber.isEmpty() ? Long.MAX_VALUE : byNumber.firstKey();
  }

  void onView(Event.View next) {
    for (Copy copy : undelivered.values()) {
      if (view != null && copy.outgoing().mustNotRepeat()) {
        copy.outgoing().doubts.note(view, next, copy.attempt().outcome());
      }
    }
    view = next;
    goBack(undelivered);
    resume();
  }

  /** Returns whether the message comes from this node. */
  boolean onMessage(Event.Message message) {
    if (view == null || !message.from().equals(view.me())) {
      return false;
    }
    // It is the first, unless another client of the node sent it or a refusal is on its way.
    for (var entry : undelivered.entrySet()) {
      if (entry.getValue().attempt().payload().equals(message.payload())) {
        passOnKept();
        kept.onDelivered(entry.getKey());
        unconfirmed.put(entry.getKey(), entry.getValue());
        undelivered.remove(entry.getKey());
        break;
      }
    }
    return true;
  }

  void onLeft(String reason) {
    view = null;
    goBack(undelivered);
    goBack(unconfirmed);

    giveUp(Verdict.notJoined(reason));
  }

  private void goBack(Map<Long, Copy> copies) {
    copies.forEach((number, copy) -> toResend.put(number, copy.outgoing()));
    copies.clear();
  }

  /**
   * Fails what it holds. A QoS 2 publication that may have been delivered is kept for the node's
   * return, since its client would send it again as a new one. So are those that it must follow.
   */
  private void giveUp(Verdict verdict) {
    Map<Long, Outgoing> failed = new TreeMap<>(toResend);
    Set<String> staying = new HashSet<>();
    toResend
        .descendingMap()
        .forEach((number, each) -> {
          if ((each.publication.qos() == 2 && verdict.isPassing())
              || staying.contains(each.clientId)) {
            staying.add(each.clientId);
            failed.remove(number);
          }
        });
    toResend.keySet().removeAll(failed.keySet());
    failed.values().forEach(each -> each.verdict.complete(verdict));
    while (!waiting.isEmpty()) {
      waiting.remove().verdict.complete(verdict);
    }
    passOnKept();
  }

  void resume() {
    paused = false;
    advance();
    passHungDisk();
    passOnKept();
  }

  /**
   * A node gives up what awaits a hung disk once a plain send is behind it. So if it has none, one
   * plain publication goes, whatever the window or an ended view's put, and those ahead of it fail.
   */
  private void passHungDisk() {
    if (advancing
        || paused
        || !isStuckAtDisk()
        || Stream.concat(toResend.values().stream(), waiting.copy().stream())
            .noneMatch(this::isPlain)
        || !disk.hangs()) {
      return;
    }
    advancing = true;
    try {
      while (view != null && toResend.firstEntry() instanceof Map.Entry<Long, Outgoing> again) {
        if (isPlain(again.getValue())) {
          var _ = sendAgain(again, view);
          return;
        }
        toResend.remove(again.getKey());
        again.getValue().verdict.complete(NO_DISK);
      }
      while (view != null && !waiting.isEmpty()) {
        Outgoing next = waiting.remove();
        if (isPlain(next)) {
          sendFirst(next, view);
          return;
        }
        next.verdict.complete(NO_DISK);
      }
    } finally {
      advancing = false;
    }
  }

  private boolean isPlain(Outgoing outgoing) {
    return !outgoing.verdict.isDone() && !outgoing.needsDisk(groups);
  }

  private boolean isStuckAtDisk() {
    long sinceMs = clock.getAsLong() - PLAIN_WAIT_MS;
    return undelivered.values().stream().allMatch(copy -> copy.outgoing().needsDisk(groups))
        && Stream.concat(
                undelivered.values().stream().map(Copy::outgoing), toResend.values().stream())
            .anyMatch(each -> each.needsDisk(groups) && each.wasAttemptedBy(sinceMs));
  }

  /** Only the outermost call works, or a long queue of refusals would overflow the stack. */
  void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      while (view != null && !paused && (!toResend.isEmpty() || !waiting.isEmpty())) {
        var again = toResend.firstEntry();
        Outgoing next = again == null ? waiting.peek() : again.getValue();
        if (!window.hasRoom(next.isLarge())) {
          return;
        } else if (again == null) {
          sendFirst(waiting.remove(), view);
        } else if (!sendAgain(again, view)) {
          return;
        }
      }
    } finally {
      advancing = false;
    }
  }

  /** Returns false if it must wait. */
  private boolean sendAgain(Map.Entry<Long, Outgoing> again, Event.View in) {
    long number = again.getKey();
    Outgoing outgoing = again.getValue();
    if (!outgoing.mayGoAgain(in)) {
      return false;
    }
    toResend.remove(number);
    send(number, outgoing, in);
    return true;
  }

  private void sendFirst(Outgoing outgoing, Event.View in) {
    long number = ++lastNumber;
    send(number, outgoing, in);
    if (outgoing.kind == Outgoing.Kind.CHAINED) {
      var _ = outgoing.verdict.thenAccept(verdict -> onChainedVerdict(number, outgoing, verdict));
    }
    if (outgoing.publication.retain() && !outgoing.verdict.isDone()) {
      String topic = outgoing.publication.topic();
      if (lastValues.put(topic, outgoing) instanceof Outgoing earlier) {
        earlier.noteSuccessor(outgoing);
      }
      var _ = outgoing.verdict.thenRun(() -> lastValues.remove(topic, outgoing));
    }
  }

  /** The node refuses those behind a failure, and they must not go again before it. */
  private void onChainedVerdict(long number, Outgoing outgoing, Verdict verdict) {
    if (!verdict.succeeded() && !outgoing.isBehindAFailure) {
      Stream.concat(
              undelivered.tailMap(number).values().stream().map(Copy::outgoing),
              toResend.tailMap(number).values().stream())
          .filter(outgoing::sharesChain)
          .forEach(later -> later.isBehindAFailure = true);
    }
  }

  /** The chain of its client's that are at the node, which may have broken, or else a new one. */
  private Optional<String> chainOf(Outgoing outgoing) {
    if (outgoing.kind != Outgoing.Kind.CHAINED) {
      return Optional.empty();
    }
    for (Copy copy : undelivered.descendingMap().values()) {
      if (copy.outgoing().sharesChain(outgoing)) {
        return copy.chain();
      }
    }
    return Optional.of(run + "/" + ++lastChain);
  }

  private void send(long number, Outgoing outgoing, Event.View in) {
    if (outgoing.doubts.wouldRepeatIn(in)) {
      outgoing.verdict.complete(
          Verdict.failure("a split cut it short, and members that are back may have had it"));
    }
    if (outgoing.verdict.isDone()) {
      return;
    }
    Optional<String> chain = chainOf(outgoing);
    outgoing
        .attempt(
            groups,
            new Envelope.Id(run, number),
            new Outgoing.Place(in.view(), chain),
            clock.getAsLong(),
            id -> kept.onSaved(number, id, outgoing))
        .ifPresent(attempt -> {
          Copy copy =
              new Copy(
                  outgoing,
                  attempt,
                  Outgoing.OVERHEAD_BYTES + attempt.payload().bytes().length,
                  chain,
                  clock.getAsLong());
          undelivered.put(number, copy);
          window.take(copy.bytes(), outgoing.isLarge());
          var _ = attempt.outcome().thenAccept(outcome -> ended(number, copy, outcome));
        });
  }

  private void ended(long number, Copy copy, Outcome outcome) {
    window.release(copy.bytes(), copy.outgoing().isLarge());
    boolean isLatest = undelivered.remove(number, copy) || unconfirmed.remove(number, copy);
    if (outcome instanceof Outcome.Confirmed) {
      window.noteConfirmed(
          copy.bytes() - Outgoing.OVERHEAD_BYTES, copy.outgoing().isLarge(), copy.sentMs());
      copy.outgoing().verdict.complete(Verdict.SUCCESS);
    } else if (isLatest && copy.outgoing().isBehindAFailure) {
      copy.outgoing().verdict.complete(Verdict.BEHIND_A_REFUSAL);
    } else if (isLatest
        && outcome instanceof Outcome.Refused(String reason)
        && !reason.startsWith(VIEW_ENDED)
        && !reason.equals(CHAIN_BROKEN)
        && !PASSING.contains(reason)) {
      copy.outgoing().verdict.complete(Verdict.failure(reason));
    } else if (isLatest) {
      // The view or the membership is most likely ending, and a copy sent now would fare no better.
      toResend.put(number, copy.outgoing());
      paused = true;
    }
    whenRoom.run();
  }
}
