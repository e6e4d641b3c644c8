package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The hints that wait to be passed on to far links (V15). They take turns by the way that they
 * came, at each of its hops, so that one peer's flood does not crowd out another's hint.
 */
final class HintQueue {
  /** Some 3,000 claims. Overflow drops the newest of the fullest way. */
  private static final int MAX_BYTES = 2 << 20;

  /** About what it takes to keep a hint beyond its own bytes, and each step of its way. */
  private static final int KEEPING_BYTES = 350;

  private static final int STEP_BYTES = 100;

  /** Whoever still means a hint has repeated it by then. */
  private static final long LIFE_US = 30 * SECOND;

  private record Hint(byte[] frame, int steps, long atUs) {
    int weight() {
      return frame.length + KEEPING_BYTES + steps * STEP_BYTES;
    }
  }

  private final Agenda agenda;
  private final Share share;
  private final LinkedHashMap<Link, FairQueue<Hint>> queues = new LinkedHashMap<>();
  private int bytes;

  HintQueue(Agenda agenda, Share share) {
    this.agenda = agenda;
    this.share = share;
  }

  /** A repeat takes the place in the queue of the last hint on its subject. */
  void add(List<Integer> way, Link to, String subject, byte[] frame) {
    Hint hint = new Hint(frame, way.size(), agenda.nowUs());
    // What began at a hop shares one turn there.
    List<Object> path = new ArrayList<>(way);
    path.add("here");
    path.add(subject);
    Hint last = queues.computeIfAbsent(to, _ -> new FairQueue<>()).put(path, hint);
    bytes += hint.weight() - (last == null ? 0 : last.weight());
    while (bytes > MAX_BYTES) {
      var longest = Collections.max(queues.values(), Comparator.comparingInt(FairQueue::size));
      bytes -= longest.shed().weight();
      queues.values().removeIf(queue -> queue.size() == 0);
    }
    poll();
  }

  /** A flooded link is passed over. It asks for a poll once it has room. */
  void poll() {
    for (boolean served = true; served && !queues.isEmpty(); ) {
      served = false;
      if (agenda.due(share.openAtUs())) {
        for (Link to : List.copyOf(queues.keySet())) {
          if (!to.isFlooded() && agenda.due(share.openAtUs())) {
            serve(to);
            served = true;
          }
        }
      }
    }
  }

  private void serve(Link to) {
    if (queues.remove(to) instanceof FairQueue<Hint> queue) {
      Hint hint = queue.take();
      bytes -= hint.weight();
      if (queue.size() > 0) {
        queues.put(to, queue);
      }
      if (agenda.nowUs() - hint.atUs < LIFE_US) {
        share.spend(agenda.nowUs(), hint.frame.length + Chunk.MAX_OVERHEAD_BYTES);
        to.send(hint.frame, Urgency.ROUTINE);
      }
    }
  }
}
