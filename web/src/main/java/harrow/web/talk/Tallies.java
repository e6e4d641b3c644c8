package harrow.web.talk;

import harrow.client.Keeping;
import harrow.client.KeptMessage;
import harrow.client.Receipts;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows who has each of this device's kept lines, and who is still owed it. There may be thousands
 * after a long split, so it asks about a few at a time: the newest, and the others in turn.
 */
final class Tallies {
  private static final int FEW = 8;

  /** What pages are told. Once it has expired, those who are owed will never get it. */
  record Tally(Roll stored, Roll owed, boolean expired) {}

  private static final class Owed {
    final String group;
    final String id;
    final long expiresAtMs;
    @Nullable Tally shown;

    Owed(KeptMessage message) {
      group = message.group();
      id = message.id();
      expiresAtMs = System.currentTimeMillis() + message.expiresIn().toMillis();
    }
  }

  private final Keeping keeping;
  private final Transcript transcript;
  private final Executor thread;
  private final SequencedSet<Owed> byAge = new LinkedHashSet<>();
  private final SequencedSet<Owed> inTurn = new LinkedHashSet<>();
  private int unanswered;
  private boolean hasNews;

  Tallies(Keeping keeping, Transcript transcript, Executor thread) {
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
    if (unanswered > 0) {
      return;
    }
    List<Owed> chosen =
        Stream.concat(byAge.reversed().stream().limit(FEW), inTurn.stream().limit(FEW))
            .distinct()
            .toList();
    hasNews = false;
    unanswered = chosen.size();
    for (Owed owed : chosen) {
      inTurn.addLast(owed);
      var _ =
          keeping
              .receipts(owed.group, owed.id)
              .whenCompleteAsync((receipts, _) -> onAnswer(owed, receipts), thread);
    }
  }

  private void onAnswer(Owed owed, @Nullable Receipts receipts) {
    if (receipts != null) {
      show(owed, new Tally(Roll.of(receipts.stored()), Roll.of(receipts.waiting()), false));
    } else if (System.currentTimeMillis() >= owed.expiresAtMs) {
      Roll nobody = Roll.of(List.of());
      Tally last = owed.shown == null ? new Tally(nobody, nobody, true) : owed.shown;
      show(owed, new Tally(last.stored(), last.owed(), true));
    }
    if (--unanswered == 0 && hasNews) {
      ask();
    }
  }

  private void show(Owed owed, Tally tally) {
    Entry line = transcript.find(owed.id);
    if (line == null || tally.expired() || tally.owed().count() == 0) {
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
