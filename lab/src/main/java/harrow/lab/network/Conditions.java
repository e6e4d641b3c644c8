package harrow.lab.network;

import harrow.lab.scenario.Link;

/**
 * What happens to packets on a link. Each way takes half of the round trip and of the jitter.
 *
 * @param reorderPercent packets that are held back, so that later ones pass them
 */
public record Conditions(
    double rttMs,
    double jitterMs,
    double lossPercent,
    double duplicatePercent,
    double reorderPercent) {
  public static final Conditions PERFECT = new Conditions(0, 0, 0, 0, 0);

  Conditions with(Link.Quality quality) {
    return new Conditions(
        quality.rttMs().orElse(rttMs),
        quality.jitterMs().orElse(jitterMs),
        quality.lossPercent().orElse(lossPercent),
        quality.duplicatePercent().orElse(duplicatePercent),
        quality.reorderPercent().orElse(reorderPercent));
  }
}
