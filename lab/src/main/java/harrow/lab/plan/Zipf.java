package harrow.lab.plan;

import java.util.Arrays;

/** Ranks from 0, where rank r has the weight 1 / (r + 1) ^ exponent. */
public final class Zipf {
  private final double[] weightBelow;

  public Zipf(double exponent, int ranks) {
    weightBelow = new double[ranks + 1];
    for (int rank = 0; rank < ranks; rank++) {
      weightBelow[rank + 1] = weightBelow[rank] + StrictMath.pow(rank + 1, -exponent);
    }
  }

  public double share(int rank) {
    return (weightBelow[rank + 1] - weightBelow[rank]) / weightBelow[weightBelow.length - 1];
  }

  /** Turns a uniform draw from [0, 1) into one of the first few ranks. */
  public int rank(double uniform, int ranks) {
    int found = Arrays.binarySearch(weightBelow, 0, ranks, uniform * weightBelow[ranks]);
    return found >= 0 ? found : -found - 2;
  }
}
