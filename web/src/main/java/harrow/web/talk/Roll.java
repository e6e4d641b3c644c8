package harrow.web.talk;

import java.util.Collection;
import java.util.List;

/** Some devices: how many, and the first of their names. A group may have thousands. */
record Roll(int count, List<String> names) {
  /** Every line holds a few of these. */
  private static final int MOST_FOR_A_LINE = 32;

  static Roll of(Collection<String> names) {
    return of(names, MOST_FOR_A_LINE);
  }

  static Roll of(Collection<String> names, int most) {
    return new Roll(names.size(), names.stream().sorted().limit(most).toList());
  }
}
