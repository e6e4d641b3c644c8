package harrow.protocol.roster;

import harrow.protocol.station.Occupancy;
import java.util.Map;

/**
 * How busy the machines of a site's forwarders are (T13). The site's members all go by one table,
 * so that they all work out one tree.
 */
public final class Loads {
  /** All are at ease. */
  public static final Loads NONE = new Loads(Map.of());

  private final Map<String, Integer> percents;
  private final int mean;

  /** The percentages are by name, so that they outlast a view. */
  public Loads(Map<String, Integer> percents) {
    this.percents = Map.copyOf(percents);
    int sum = percents.values().stream().mapToInt(Integer::intValue).sum();
    mean = percents.isEmpty() ? Occupancy.AT_EASE : sum / percents.size();
  }

  /**
   * One that has yet to say is taken to be like the others, or it would draw all their children.
   */
  public int percentOf(Member member) {
    return percents.getOrDefault(member.name(), mean);
  }

  public int mean() {
    return mean;
  }

  public Map<String, Integer> percents() {
    return percents;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Loads loads && percents.equals(loads.percents);
  }

  @Override
  public int hashCode() {
    return percents.hashCode();
  }
}
