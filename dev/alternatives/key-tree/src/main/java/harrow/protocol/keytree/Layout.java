package harrow.protocol.keytree;

import harrow.protocol.wire.MalformedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A balanced binary tree over the members, taken depth first along the roll call's tree. It divides
 * between whole branches where it can, so that only its top levels cross between sites.
 */
final class Layout {
  private final byte[] depths;
  private final Map<Span, Span> parents = new HashMap<>();

  /** The depth of each member in the roll call's tree, the root first. */
  Layout(byte[] depths) {
    this.depths = depths;
    divide(new Span(0, depths.length));
  }

  /** Empty at the top. */
  Optional<Span> above(Span node) {
    return Optional.ofNullable(parents.get(node));
  }

  Span parentOf(Span node) {
    return above(node).orElseThrow(() -> new MalformedException("no such node of the key tree"));
  }

  Span siblingOf(Span node) {
    return parentOf(node).without(node);
  }

  private void divide(Span node) {
    if (node.size() < 2) {
      return;
    }
    int best = node.from() + 1;
    for (int at = best + 1; at < node.to(); at++) {
      if (depths[at] < depths[best]
          || (depths[at] == depths[best] && imbalance(node, at) < imbalance(node, best))) {
        best = at;
      }
    }
    for (Span half : new Span[] {new Span(node.from(), best), new Span(best, node.to())}) {
      parents.put(half, node);
      divide(half);
    }
  }

  private static int imbalance(Span node, int at) {
    return Math.abs(node.from() + node.to() - 2 * at);
  }
}
