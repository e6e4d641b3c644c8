package harrow.lab.direct;

import harrow.lab.record.Spread;
import harrow.lab.schedule.History;
import java.util.ArrayDeque;

/** Keeps the times of a node's deliveries until it is known whether their groups stayed calm. */
final class CalmDeliveries {
  /** Lets a director that runs late catch up with its steps first. */
  private static final long MARGIN_US = 1_000_000;

  private record Delivery(History history, long dueUs, long tookUs) {}

  private final ArrayDeque<Delivery> waiting = new ArrayDeque<>();
  private final Spread calm = Spread.quick();

  void add(long nowUs, History history, long dueUs) {
    waiting.add(new Delivery(history, dueUs, nowUs - dueUs));
    sift(nowUs - History.CALM_AHEAD_US - MARGIN_US);
  }

  Spread finish() {
    sift(Long.MAX_VALUE);
    return calm;
  }

  private void sift(long dueBeforeUs) {
    while (!waiting.isEmpty() && waiting.getFirst().dueUs() < dueBeforeUs) {
      Delivery delivery = waiting.removeFirst();
      if (delivery.history().calm(delivery.dueUs())) {
        calm.add(delivery.tookUs());
      }
    }
  }
}
