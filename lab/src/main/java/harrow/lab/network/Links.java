package harrow.lab.network;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Link;
import harrow.lab.scenario.Selector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;

/** The conditions between and within all sites, and their uplinks' caps. Immutable. */
public final class Links {
  /** An uplink queues this much traffic in each direction, and drops the rest. */
  public static final long UPLINK_QUEUE_US = 250_000;

  /** What IPv4 and UDP add to every datagram. */
  public static final int HEADER_BYTES = 28;

  private final Conditions[][] conditions;
  private final OptionalDouble[] uplinkKbitS;

  /** Applies the entries in order, so that later ones win. */
  public Links(Plan plan, List<Link> entries) {
    int sites = plan.sites().size();
    conditions = new Conditions[sites][sites];
    Arrays.stream(conditions).forEach(row -> Arrays.fill(row, Conditions.PERFECT));
    uplinkKbitS = new OptionalDouble[sites];
    Arrays.fill(uplinkKbitS, OptionalDouble.empty());
    for (Link entry : entries) {
      switch (entry) {
        case Link.Between(Selector one, Selector other, Link.Quality quality) ->
            applyBetween(plan.sites(one), plan.sites(other), quality);
        case Link.Within(Selector chosen, Link.Quality quality) ->
            plan.sites(chosen).stream()
                .forEach(s -> conditions[s][s] = conditions[s][s].with(quality));
        case Link.Uplink(Selector chosen, double kbitS) ->
            plan.sites(chosen).stream().forEach(s -> uplinkKbitS[s] = OptionalDouble.of(kbitS));
      }
    }
  }

  private Links(Conditions[][] conditions) {
    this.conditions = conditions;
    uplinkKbitS = new OptionalDouble[conditions.length];
    Arrays.fill(uplinkKbitS, OptionalDouble.empty());
  }

  public Links withoutUplinks() {
    return new Links(conditions);
  }

  /** Between two sites, or within one if they are the same. */
  public Conditions between(int site, int otherSite) {
    return conditions[site][otherSite];
  }

  public OptionalDouble uplinkKbitS(int site) {
    return uplinkKbitS[site];
  }

  private void applyBetween(BitSet ones, BitSet others, Link.Quality quality) {
    for (int one : ones.stream().toArray()) {
      for (int other : others.stream().toArray()) {
        if (one != other) {
          conditions[one][other] = conditions[one][other].with(quality);
          conditions[other][one] = conditions[one][other];
        }
      }
    }
  }
}
