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
  /** What IPv4 and UDP add to every datagram. */
  public static final int HEADER_BYTES = 28;

  private final Conditions[][] conditions;
  private final Uplink[] uplinks;

  /** Applies the entries in order, so that later ones win. */
  public Links(Plan plan, List<Link> entries) {
    int sites = plan.sites().size();
    conditions = new Conditions[sites][sites];
    Arrays.stream(conditions).forEach(row -> Arrays.fill(row, Conditions.PERFECT));
    uplinks = new Uplink[sites];
    Arrays.fill(uplinks, Uplink.UNCAPPED);
    for (Link entry : entries) {
      switch (entry) {
        case Link.Between(Selector one, Selector other, Link.Quality quality) ->
            applyBetween(plan.sites(one), plan.sites(other), quality);
        case Link.Within(Selector chosen, Link.Quality quality) ->
            plan.sites(chosen).stream()
                .forEach(s -> conditions[s][s] = conditions[s][s].with(quality));
        case Link.Uplink uplink ->
            plan.sites(uplink.sites()).stream().forEach(s -> uplinks[s] = uplinks[s].with(uplink));
      }
    }
  }

  private Links(Conditions[][] conditions) {
    this.conditions = conditions;
    uplinks = new Uplink[conditions.length];
    Arrays.fill(uplinks, Uplink.UNCAPPED);
  }

  public Links withoutUplinks() {
    return new Links(conditions);
  }

  /** Between two sites, or within one if they are the same. */
  public Conditions between(int site, int otherSite) {
    return conditions[site][otherSite];
  }

  public Uplink uplink(int site) {
    return uplinks[site];
  }

  /** The rate of the uplink's slower direction, or empty if neither is capped. */
  public OptionalDouble uplinkKbitS(int site) {
    return uplinks[site].slowerKbitS();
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
