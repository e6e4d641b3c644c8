package harrow.protocol.roster;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deals a parent's children out among a few of them, its delegates (T13). The parent keeps the
 * square root of their number, so that it and each delegate have about as many.
 *
 * <p>It is rendezvous hashing with bounded loads. A child thus tends to have one delegate for all
 * its groups, which then share packets.
 */
public final class Delegation {
  /** Fewer delegates would each be left with as many as the parent had, and shed in their turn. */
  private static final int LEAST_FAN = 3;

  private final List<Member> delegates;
  private final int[] dealt;
  private final int share;

  /** Of so many children, those are willing to take others, the best-ranked first. */
  public Delegation(int children, List<Member> willing) {
    int wanted = Math.max((int) Math.sqrt(children), Math.min(LEAST_FAN, children - 2));
    delegates = willing.subList(0, Math.min(willing.size(), wanted));
    dealt = new int[delegates.size()];
    share = Math.ceilDiv(children - delegates.size(), Math.max(1, delegates.size()));
  }

  public int assigned() {
    return IntStream.of(dealt).sum();
  }

  /** Null if that child stays. It goes only to one that outranks it, so that no loop can form. */
  public @Nullable Member assign(Member child) {
    if (delegates.contains(child)) {
      return null;
    }
    int chosen =
        IntStream.range(0, dealt.length)
            .filter(i -> dealt[i] < share && delegates.get(i).compareTo(child) < 0)
            .boxed()
            .min(
                Comparator.comparingLong(i -> Rank.affinity(child.rank(), delegates.get(i).rank())))
            .orElse(-1);
    if (chosen < 0) {
      return null;
    }
    dealt[chosen]++;
    return delegates.get(chosen);
  }
}
