package harrow.lab.network;

import harrow.lab.scenario.Link;

/**
 * What happens to packets on a link. Each way takes half of the round trip and of the jitter.
 *
 * @param reorderPercent packets that are held back, so that later ones pass them
 * @param lossBurstMs the mean length of an outage, or 0 if each packet is lost on its own
 * @param mtu the largest packet that passes, headers included
 */
public record Conditions(
    double rttMs,
    double jitterMs,
    double lossPercent,
    double duplicatePercent,
    double reorderPercent,
    double lossBurstMs,
    int mtu) {
  private static final int NO_MTU = Integer.MAX_VALUE;

  public static final Conditions PERFECT = new Conditions(0, 0, 0, 0, 0, 0, NO_MTU);

  /** A link that has an MTU of its own drops every fragment too, as many tunnels do. */
  public boolean fits(int packetBytes, boolean fragment) {
    return mtu == NO_MTU || (packetBytes <= mtu && !fragment);
  }

  Conditions with(Link.Quality quality) {
    return new Conditions(
        quality.rttMs().orElse(rttMs),
        quality.jitterMs().orElse(jitterMs),
        quality.lossPercent().orElse(lossPercent),
        quality.duplicatePercent().orElse(duplicatePercent),
        quality.reorderPercent().orElse(reorderPercent),
        quality.lossBurstMs().orElse(lossBurstMs),
        quality.mtu().orElse(mtu));
  }
}
