package harrow.lab.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The connected components of some nodes: the largest sets that chains of links join. */
final class Components {
  static final int NONE = -1;

  /** Whether there is a link between two nodes. */
  interface Linked {
    boolean test(int node, int other);
  }

  private final int[] nodes;
  private final int[] componentOf;
  private final List<int[]> all = new ArrayList<>();

  /** Of those candidates, given in ascending order, that are included. */
  Components(int[] candidates, IntPredicate included, Linked linked) {
    nodes = Arrays.stream(candidates).filter(included).toArray();
    componentOf = new int[nodes.length];
    Arrays.fill(componentOf, NONE);
    for (int i = 0; i < nodes.length; i++) {
      if (componentOf[i] == NONE) {
        gather(i, linked);
      }
    }
  }

  /** The same, where chains may also pass through relays, which belong to no component. */
  static Components through(int[] relays, int[] candidates, IntPredicate included, Linked linked) {
    if (relays.length == 0) {
      return new Components(candidates, included, linked);
    }
    int[] everybody =
        IntStream.concat(IntStream.of(relays), IntStream.of(candidates).filter(included))
            .sorted()
            .toArray();
    Components whole = new Components(everybody, _ -> true, linked);
    return new Components(candidates, included, (node, other) -> whole.of(node) == whole.of(other));
  }

  /** Each component's nodes, ascending. */
  List<int[]> all() {
    return all;
  }

  /** The place in {@link #all} of this node's component, or {@link #NONE}. */
  int of(int node) {
    int at = Arrays.binarySearch(nodes, node);
    return at < 0 ? NONE : componentOf[at];
  }

  private void gather(int first, Linked linked) {
    int[] found = new int[nodes.length];
    int count = 0;
    found[count++] = nodes[first];
    componentOf[first] = all.size();
    for (int visited = 0; visited < count && count < nodes.length; visited++) {
      for (int i = first + 1; i < nodes.length; i++) {
        if (componentOf[i] == NONE && linked.test(found[visited], nodes[i])) {
          componentOf[i] = all.size();
          found[count++] = nodes[i];
        }
      }
    }
    all.add(Arrays.stream(found, 0, count).sorted().toArray());
  }
}
