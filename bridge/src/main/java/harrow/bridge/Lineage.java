package harrow.bridge;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Which values a retained value has replaced on its topic: a dotted version vector, as in Riak.
 * Unlike an age, it does not depend on when a bridge happened to read anything.
 *
 * @param replaced the last stamp of each author, the most lately replaced first
 */
record Lineage(Stamp stamp, List<Stamp> replaced) {
  /** Overflow forgets the author that was replaced longest ago, whose values then go by age. */
  static final int MOST_AUTHORS = 16;

  boolean hasReplaced(Lineage other) {
    return covers(other.stamp) && !other.covers(stamp);
  }

  boolean covers(Stamp other) {
    return stamp.covers(other) || replaced.stream().anyMatch(each -> each.covers(other));
  }

  Lineage replacing(Lineage loser) {
    Map<String, Stamp> last = new LinkedHashMap<>();
    BinaryOperator<Stamp> later = BinaryOperator.maxBy(Comparator.comparingLong(Stamp::count));
    Stream.of(List.of(loser.stamp), replaced, loser.replaced)
        .flatMap(List::stream)
        .filter(each -> !stamp.covers(each))
        .forEach(each -> last.merge(each.author(), each, later));
    return new Lineage(stamp, last.values().stream().limit(MOST_AUTHORS).toList());
  }

  /** The same for two bridges that know the same, in whatever order they learned it. */
  String summary() {
    return stamp + replaced.stream().map(Stamp::toString).sorted().toList().toString();
  }
}
