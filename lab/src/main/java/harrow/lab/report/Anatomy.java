package harrow.lab.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What senders were waiting for. Each map gives the mean of some waits, in milliseconds by stage.
 *
 * @param typicalMs of the middle fifth of the waits
 * @param slowestMs of the slowest hundredth
 * @param slowestGroups those with most of that hundredth, and the worst first
 */
public record Anatomy(
    Map<Stage, Double> typicalMs, Map<Stage, Double> slowestMs, List<Group> slowestGroups) {
  public static final Anatomy NONE = new Anatomy(Map.of(), Map.of(), List.of());

  /** Every moment of a wait is in one stage, as its sender's client saw it. */
  public enum Stage {
    /** The sender has yet to deliver it itself. */
    ORDERING,
    /** The sender has delivered it, and has no outcome. */
    RECEIPTS,
    /** A member has gone, and the sender's view has not yet ended. */
    NOTICING,
    /** The sender is between two views. */
    CHANGING,
    /** It is confirmed, but in a view that lacks a member who is within reach. */
    MERGING;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * @param share of the slowest hundredth, in percent
   * @param longestAtS when the message with the longest wait was due
   */
  public record Group(
      String name, double share, double longestMs, double longestAtS, Map<Stage, Double> meanMs) {}
}
