package harrow.protocol.keytree;

import harrow.protocol.keytree.Word.NodeKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One member's way up a {@link Layout}, and the blinded keys that it has seen go by. */
final class Levels {
  private final Layout layout;
  private final int place;
  private final Climber climber;
  private final Map<Span, NodeKey> seen = new LinkedHashMap<>();
  private Span reached;

  Levels(Layout layout, int place, Climber climber) {
    this.layout = layout;
    this.place = place;
    this.climber = climber;
    reached = new Span(place, place + 1);
  }

  void note(NodeKey key) {
    seen.put(key.node(), key);
  }

  boolean isAtTop() {
    return layout.above(reached).isEmpty();
  }

  /** Climbs as far as it can through the nodes that this member sponsors, publishing each. */
  void sponsor(Consumer<NodeKey> publish) {
    while (!isAtTop()) {
      if (!seen.containsKey(reached)) {
        publish.accept(new NodeKey(reached, climber.blinded()));
      }
      if (layout.parentOf(reached).sponsor() != place || !climb()) {
        return;
      }
    }
  }

  /** Climbs the rest of the way, once the install has brought the copath. */
  Optional<ViewKey> finish(byte[] terms) {
    while (!isAtTop()) {
      if (!climb()) {
        return Optional.empty();
      }
    }
    return Optional.of(climber.key(terms));
  }

  private boolean climb() {
    NodeKey sibling = seen.get(layout.siblingOf(reached));
    boolean climbed = sibling != null && climber.climb(sibling.blinded());
    if (climbed) {
      reached = layout.parentOf(reached);
    }
    return climbed;
  }

  /** The keys that a branch needs from the rest of this member's own. */
  List<NodeKey> copathFor(Span branch, Span mine) {
    return seen.values().stream()
        .filter(key -> mine.holds(key.node().sponsor()) && !branch.holds(key.node().sponsor()))
        .filter(key -> layout.siblingOf(key.node()).meets(branch))
        .toList();
  }

  /** Whether a branch has published every key that anyone outside it needs. */
  boolean hasHeardAllOf(Span branch) {
    for (int sponsor = branch.from(); sponsor < branch.to(); sponsor++) {
      for (Span node = new Span(sponsor, sponsor + 1);
          node.sponsor() == sponsor;
          node = layout.parentOf(node)) {
        if (!branch.covers(layout.parentOf(node)) && !seen.containsKey(node)) {
          return false;
        }
      }
    }
    return true;
  }
}
