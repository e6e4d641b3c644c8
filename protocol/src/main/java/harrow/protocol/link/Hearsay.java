package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The hints that wait to be passed on to far links (V15). Each pair of source and destination has a
 * queue, and the queues take turns, so that one peer's flood does not crowd out another's hint.
 */
final class Hearsay {
  /** Some 5,000 claims. Overflow drops the newest of the longest queue. */
  private static final int MAX_BYTES = 2 << 20;

  /** About what it takes to keep a hint, beyond its own bytes. */
  private static final int KEEPING_BYTES = 350;

  /** Whoever still means a hint has repeated it by then. */
  private static final long LIFE_US = 30 * SECOND;

  private record Way(@Nullable Link from, Link to) {}

  private record Hint(byte[] frame, long atUs) {
    int weight() {
      return frame.length + KEEPING_BYTES;
    }
  }

  private final Agenda agenda;
  private final Share share;
  private final LinkedHashMap<Way, LinkedHashMap<String, Hint>> queues = new LinkedHashMap<>();
  private int bytes;

  Hearsay(Agenda agenda, Share share) {
    this.agenda = agenda;
    this.share = share;
  }

  /** A repeat takes the place in the queue of the last hint on its subject. */
  void add(@Nullable Link from, Link to, String subject, byte[] frame) {
    Hint hint = new Hint(frame, agenda.nowUs());
    Hint last =
        queues.computeIfAbsent(new Way(from, to), _ -> new LinkedHashMap<>()).put(subject, hint);
    bytes += hint.weight() - (last == null ? 0 : last.weight());
    while (bytes > MAX_BYTES) {
      var longest = Collections.max(queues.values(), Comparator.comparingInt(Map::size));
      bytes -= longest.pollLastEntry().getValue().weight();
      queues.values().removeIf(Map::isEmpty);
    }
    poll();
  }

  /** A flooded link is passed over. It asks for a poll once it has room. */
  void poll() {
    for (boolean served = true; served && !queues.isEmpty(); ) {
      served = false;
      if (agenda.due(share.openAtUs())) {
        List<Way> inTurn = new ArrayList<>(queues.keySet());
        for (Way way : inTurn) {
          if (!way.to.isFlooded() && agenda.due(share.openAtUs())) {
            serve(way);
            served = true;
          }
        }
      }
    }
  }

  private void serve(Way way) {
    if (queues.remove(way) instanceof LinkedHashMap<String, Hint> queue) {
      Hint hint = queue.pollFirstEntry().getValue();
      bytes -= hint.weight();
      if (!queue.isEmpty()) {
        queues.put(way, queue);
      }
      if (agenda.nowUs() - hint.atUs < LIFE_US) {
        share.spend(agenda.nowUs(), hint.frame.length + Chunk.MAX_OVERHEAD_BYTES);
        way.to.send(hint.frame, Urgency.ROUTINE);
      }
    }
  }
}
