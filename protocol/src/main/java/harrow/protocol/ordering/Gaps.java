package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Want;
import harrow.protocol.link.Link;
import harrow.protocol.station.Agenda;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs of entries that have come ahead of their turn, as those do that take different ways. What
 * stays missing between them is asked of the parent (O10).
 */
final class Gaps {
  /** Overflow is dropped, and asked for later. */
  private static final int MAX_WEIGHT = 4 << 20;

  private static final int RUN_WEIGHT = 96;
  private static final long ASK_AGAIN_US = 3 * SECOND;

  /** An empty run says only that the order has come so far. */
  private record Run(List<Entry> entries, long sinceUs) {
    int weight() {
      return RUN_WEIGHT + Entry.weightOf(entries);
    }
  }

  private final Agenda agenda;
  private final Log log;
  private final TreeMap<Long, Run> early = new TreeMap<>();
  private int weight;
  private long askedUpTo;
  private long askedUs = LONG_AGO;

  Gaps(Agenda agenda, Log log) {
    this.agenda = agenda;
    this.log = log;
  }

  void add(long first, List<Entry> entries) {
    if (first <= log.end() + 1) {
      log.extend(first, entries);
    } else if (weight < MAX_WEIGHT) {
      Run former = early.get(first);
      Run run = new Run(entries, former == null ? agenda.nowUs() : former.sinceUs);
      if (former == null || former.entries.size() < entries.size()) {
        early.put(first, run);
        weight += run.weight() - (former == null ? 0 : former.weight());
      }
    }
    while (!early.isEmpty() && early.firstKey() <= log.end() + 1) {
      Map.Entry<Long, Run> next = early.pollFirstEntry();
      weight -= next.getValue().weight();
      log.extend(next.getKey(), next.getValue().entries);
    }
  }

  /** Asks for what has been missing that long. Returns whether any gap is left unasked for. */
  boolean ask(long view, Link parent, long patienceUs) {
    if (early.isEmpty()) {
      return false;
    }
    if (askedUpTo > log.end() && parent.isDrained() && agenda.due(askedUs + ASK_AGAIN_US)) {
      askedUpTo = 0;
    }
    long after = Math.max(log.end(), askedUpTo);
    for (Map.Entry<Long, Run> next : early.entrySet()) {
      long upTo = next.getKey() - 1;
      if (upTo > after) {
        if (!agenda.due(next.getValue().sinceUs + patienceUs)) {
          return true;
        }
        new Want(view, after, upTo).sendTo(parent);
        askedUpTo = upTo;
        askedUs = agenda.nowUs();
      }
      after = Math.max(after, upTo + next.getValue().entries.size());
    }
    return false;
  }

  int weight() {
    return weight;
  }
}
