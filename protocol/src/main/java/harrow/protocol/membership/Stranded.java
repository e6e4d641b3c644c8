package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.link.Channel;
import java.util.List;

/**
 * The children that were called to an attempt which has been abandoned (V2). The next call frees
 * them. One that it passes by would wait for an install, and report nothing, until that expired.
 */
final class Stranded {
  private final String group;
  private List<Channel> children = List.of();
  private long attempt;

  Stranded(String group) {
    this.group = group;
  }

  void note(RollCall abandoned) {
    children = List.copyOf(abandoned.called());
    attempt = abandoned.attempt();
  }

  /** A new call goes to those. */
  void dismissAllBut(List<Channel> called) {
    for (Channel child : children) {
      if (!called.contains(child) && !child.isDown()) {
        new Decline(group, attempt).sendTo(child);
      }
    }
    children = List.of();
  }
}
