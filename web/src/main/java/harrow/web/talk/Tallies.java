package harrow.web.talk;

import harrow.client.Keeping;
import harrow.client.KeptMessage;
import harrow.client.Receipts;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows who has each of this device's kept lines, and who is still owed it. There may be thousands
 * after a long split, so it asks about a few at a time: the newest, those about to expire, and the
 * others in turn.
 */
final class Tallies {
  private static final int FEW = 8;

  /** With the others, well within the requests that a node lets one client have open. */
  private static final int MOST_EXPIRING = 32;

  /** Only an answer from this last stretch of a line's life says who never confirmed it. */
  private static final int LAST_STRETCH_MS = 1500;

  private static final Roll NOBODY = Roll.of(List.of());

  /**
   * What pages are told.
   *
   * @param expired the node no longer holds it, and any who are owed had not confirmed it by then
   * @param all the node has known everybody who belongs, and each of them has it
   */
  record Tally(Roll stored, Roll owed, boolean expired, boolean all) {}

  private static final class Owed {
    final String group;
    final String id;
    final long expiresAtMs;
    final boolean isReplaceable;
    long answeredAtMs;
    @Nullable Tally shown;

    Owed(KeptMessage message) {
      group = message.group();
      id = message.id();
      expiresAtMs = System.currentTimeMillis() + message.expiresIn().toMillis();
      isReplaceable = message.key().isPresent();
    }

    boolean isInLastStretch(long atMs) {
      return atMs >= expiresAtMs - LAST_STRETCH_MS;
    }
  }

  private final Keeping keeping;
  private final Transcript transcript;
  private final Presence presence;
  private final Executor thread;
  private final SequencedSet<Owed> byAge = new LinkedHashSet<>();
  private final SequencedSet<Owed> inTurn = new LinkedHashSet<>();

  /**
   * Who has the lines that nobody is owed, until the node knows who belongs. Bounded as they are.
   */
  private final SequencedMap<Owed, Set<String>> perhapsWithAll = new LinkedHashMap<>();

  private int unanswered;
  private boolean hasNews;

  Tallies(Keeping keeping, Transcript transcript, Presence presence, Executor thread) {
    this.presence = presence;
    this.keeping = keeping;
    this.transcript = transcript;
    this.thread = thread;
  }

  void add(KeptMessage message) {
    Owed owed = new Owed(message);
    byAge.add(owed);
    inTurn.add(owed);
    if (byAge.size() > Transcript.MOST_ENTRIES) {
      forget(byAge.getFirst());
    }
  }

  /** Asks once, and goes on for as long as the answers hold news. */
  void ask() {
    reviewSettled();
    if (unanswered > 0) {
      return;
    }
    long nowMs = System.currentTimeMillis();
    Stream<Owed> expiring =
        inTurn.stream().filter(owed -> owed.isInLastStretch(nowMs)).limit(MOST_EXPIRING);
    List<Owed> chosen =
        Stream.of(byAge.reversed().stream().limit(FEW), expiring, inTurn.stream().limit(FEW))
            .flatMap(some -> some)
            .distinct()
            .toList();
    hasNews = false;
    unanswered = chosen.size();
    for (Owed owed : chosen) {
      inTurn.addLast(owed);
      var _ =
          keeping
              .receipts(owed.group, owed.id)
              .whenCompleteAsync((receipts, failure) -> onAnswer(owed, receipts, failure), thread);
    }
  }

  private void onAnswer(Owed owed, @Nullable Receipts receipts, @Nullable Throwable failure) {
    if (receipts != null) {
      onReceipts(owed, receipts);
    } else if (failure != null && Keeping.isNotHeld(failure)) {
      onNotHeld(owed);
    }
    if (--unanswered == 0 && hasNews) {
      ask();
    }
  }

  private void onReceipts(Owed owed, Receipts receipts) {
    owed.answeredAtMs = System.currentTimeMillis();
    show(owed, new Tally(Roll.of(receipts.stored()), Roll.of(receipts.waiting()), false, false));
    if (receipts.waiting().isEmpty()) {
      forget(owed);
      perhapsWithAll.put(owed, Set.copyOf(receipts.stored()));
      if (perhapsWithAll.size() > Transcript.MOST_ENTRIES) {
        perhapsWithAll.pollFirstEntry();
      }
      reviewSettled();
    }
  }

  /**
   * Before its time, one that nothing can replace was lost with a disk, and may be fetched again.
   */
  private void onNotHeld(Owed owed) {
    Tally last = owed.shown == null ? new Tally(NOBODY, NOBODY, true, false) : owed.shown;
    Roll never = owed.isInLastStretch(owed.answeredAtMs) ? last.owed() : NOBODY;
    show(owed, new Tally(last.stored(), never, true, false));
    if (owed.isReplaceable || owed.isInLastStretch(System.currentTimeMillis())) {
      forget(owed);
    }
  }

  private void reviewSettled() {
    if (presence.isComplete() && !perhapsWithAll.isEmpty()) {
      Set<String> belonging = presence.belonging();
      perhapsWithAll.forEach((owed, stored) ->
          show(owed, new Tally(Roll.of(stored), NOBODY, false, stored.containsAll(belonging))));
      perhapsWithAll.clear();
    }
  }

  private void show(Owed owed, Tally tally) {
    Entry line = transcript.find(owed.id);
    if (line == null) {
      forget(owed);
    }
    if (line != null && !tally.equals(owed.shown)) {
      owed.shown = tally;
      hasNews = true;
      line.fields.putPOJO("tally", tally);
      transcript.changed(line);
    }
  }

  private void forget(Owed owed) {
    byAge.remove(owed);
    inTurn.remove(owed);
  }
}
