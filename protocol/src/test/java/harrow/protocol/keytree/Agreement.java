package harrow.protocol.keytree;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Entropy;
import harrow.protocol.api.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** One attempt's key tree with every member in one place. Member 0 is the root. */
final class Agreement {
  static final byte[] TERMS = "the terms".getBytes(UTF_8);

  final List<Fold> folds = new ArrayList<>();
  final List<Counters> counters = new ArrayList<>();
  private final int fan;
  private final int[] slots;

  /** Each member's leaf comes from a seed of its own. */
  Agreement(String attempt, int size, int fan, IntToLongFunction seeds) {
    this.fan = fan;
    slots = new int[size];
    for (int member = 0; member < size; member++) {
      counters.add(new Counters());
      Entropy entropy = Entropy.seeded(seeds.applyAsLong(member));
      folds.add(new Fold(attempt.getBytes(UTF_8), entropy, counters.getLast()));
    }
    for (int member = size - 1; member > 0; member--) {
      slots[member] = folds.get(parentOf(member)).add(folds.get(member).blinded()).orElseThrow();
    }
  }

  Agreement(int size, int fan) {
    this("attempt", size, fan, member -> member);
  }

  List<Step> steps(int member) {
    List<Step> steps = new ArrayList<>();
    for (int child = member; child > 0; child = parentOf(child)) {
      steps.add(folds.get(parentOf(child)).stepFor(slots[child]));
    }
    return steps;
  }

  ViewKey keyAt(int member) {
    return folds.get(member).key(steps(member), TERMS).orElseThrow();
  }

  private int parentOf(int member) {
    return (member - 1) / fan;
  }
}
