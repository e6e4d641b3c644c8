package harrow.bridge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiPredicate;

/**
 * Holds back the bridge's word to the node that it has had a kept message, until the stored
 * sessions have been saved with it. The node tells a later run whatever this one has not saved.
 */
final class Acknowledgements {
  /** Overflow forgets the oldest, which a later run is then told again. */
  private static final int MOST = 200_000;

  private record Owed(long number, String group, String id, Runnable word) {}

  private final Deque<Owed> owed = new ArrayDeque<>();
  private long count;

  /** The id is empty for a gap. */
  void add(String group, String id, Runnable word) {
    owed.add(new Owed(++count, group, id, word));
    if (owed.size() > MOST) {
      owed.remove();
    }
  }

  /**
   * Returns what to run once the sessions have been saved as they are now.
   *
   * @param isUnoffered whether the message with that group and id has yet to reach the sessions
   */
  Runnable afterSave(BiPredicate<String, String> isUnoffered) {
    long before =
        owed.stream()
            .filter(each -> isUnoffered.test(each.group, each.id))
            .mapToLong(Owed::number)
            .findFirst()
            .orElse(count + 1);
    return () -> {
      while (owed.peek() instanceof Owed first && first.number < before) {
        owed.remove().word.run();
      }
    };
  }
}
