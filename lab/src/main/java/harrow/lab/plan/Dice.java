package harrow.lab.plan;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Independent random streams of one seed, so that one purpose's draws never shift another's. */
public record Dice(long seed) {
  public SplittableRandom stream(String purpose, long number) {
    long state = new SplittableRandom(seed).nextLong();
    for (int i = 0; i < purpose.length(); i++) {
      state = new SplittableRandom(state + purpose.charAt(i)).nextLong();
    }
    return new SplittableRandom(new SplittableRandom(state + number).nextLong());
  }

  /** The numbers in a random order. */
  public static int[] shuffled(IntStream numbers, SplittableRandom random) {
    int[] order = numbers.toArray();
    for (int i = order.length - 1; i > 0; i--) {
      int j = random.nextInt(i + 1);
      int moved = order[i];
      order[i] = order[j];
      order[j] = moved;
    }
    return order;
  }
}
