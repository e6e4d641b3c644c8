package harrow.protocol.metered;

import harrow.protocol.frame.NodeFrame;
import harrow.protocol.link.Link;
import java.util.HashMap;
import java.util.Map;

/** What each peer was last told on each subject in its present stream, so that only changes go. */
final class Announcements {
  private final Map<Link, Map<String, NodeFrame>> told = new HashMap<>();

  /** A link that is flooded is told at a later call. */
  void tell(Link link, String subject, NodeFrame frame) {
    if (!link.isFlooded()
        && !frame.equals(told.computeIfAbsent(link, _ -> new HashMap<>()).put(subject, frame))) {
      frame.sendTo(link);
    }
  }

  void forget(Link link) {
    told.remove(link);
  }
}
