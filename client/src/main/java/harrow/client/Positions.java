package harrow.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far the listener has heard each group. It outlives connections, so that a node can say on a
 * later join whether there was a gap.
 */
final class Positions {
  private record Position(String view, long seq) {}

  private final Map<String, Position> byGroup = new ConcurrentHashMap<>();
  private final Set<String> passing = ConcurrentHashMap.newKeySet();

  void note(Event event) {
    if (event instanceof Event.Message message) {
      byGroup.put(message.group(), new Position(message.view(), message.seq()));
    } else if (event instanceof Event.View view) {
      byGroup.put(view.group(), new Position(view.view(), view.nextSeq() - 1));
    } else if (event instanceof Event.Left left && left.reason().equals("requested")) {
      forget(left.group());
    }
  }

  /** A program that has chosen to leave expects nothing of the time that it is away. */
  void forget(String group) {
    byGroup.remove(group);
  }

  /** Says whether the joins of that group are only visits, including those after a reconnection. */
  void setPassing(String group, boolean isPassing) {
    var _ = isPassing ? passing.add(group) : passing.remove(group);
  }

  boolean isPassing(String group) {
    return passing.contains(group);
  }

  /** Returns the request to join a group. */
  ObjectNode join(String group) {
    ObjectNode request = Wire.request("join").put("group", group);
    if (passing.contains(group)) {
      request.put("passing", true);
    }
    Position heard = byGroup.get(group);
    return heard == null
        ? request.put("first", true)
        : request.put("after_view", heard.view()).put("after_seq", heard.seq());
  }
}
