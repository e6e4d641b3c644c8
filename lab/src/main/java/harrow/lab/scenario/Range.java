package harrow.lab.scenario;

import java.util.SplittableRandom;

/** Whole numbers from min to max inclusive, drawn log-uniformly. */
public record Range(int min, int max) {
  public int draw(SplittableRandom random) {
    return (int) Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  public double mean() {
    return min == max ? min : (max - min) / StrictMath.log((double) max / min);
  }
}
