package harrow.node.clients;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Has the node stay again in a group that its settings name, once a client has ended a leave. */
final class NamedSeats {
  private final Set<String> due = new HashSet<>();
  private Predicate<String> isNamed = _ -> false;

  private BiConsumer<String, Boolean> hasLeft = (_, _) -> {};

  void name(Predicate<String> groups, BiConsumer<String, Boolean> listener) {
    isNamed = groups;
    hasLeft = listener;
  }

  void onStanding(String group) {
    hasLeft.accept(group, false);
  }

  void onBelonging(String group) {
    hasLeft.accept(group, false);
    if (isNamed.test(group)) {
      due.add(group);
    }
  }

  void onResigned(String group) {
    hasLeft.accept(group, true);
    due.remove(group);
  }

  void tend(long nowUs, Map<String, Seat> seats) {
    due.removeIf(group -> !(seats.get(group) instanceof Seat seat) || stands(nowUs, seat));
  }

  private static boolean stands(long nowUs, Seat seat) {
    try {
      seat.stand(nowUs);
      return true;
    } catch (IllegalArgumentException stillLeaving) {
      return false;
    }
  }
}
