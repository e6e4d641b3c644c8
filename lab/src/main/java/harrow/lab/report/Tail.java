package harrow.lab.report;

import java.util.List;

/**
 * Where and when a run was late. Each list is cut off after {@link #MAX_LISTED}.
 *
 * @param longWaitsPercent of all waits, those over {@link #LONG_MS}
 * @param byEvent those waits, most first. Each goes to the last event that had touched its group
 *     when it became long, or to "calm" if there had been none for 10 s
 * @param deadlines those that were broken, earliest first
 */
public record Tail(
    double longWaitsPercent,
    List<Share> byEvent,
    List<Share> byGroup,
    List<Share> byEventAndGroup,
    List<Lapse> deadlines,
    List<Lapse> needlessViews) {
  public static final Tail NONE =
      new Tail(0, List.of(), List.of(), List.of(), List.of(), List.of());
  public static final int LONG_MS = 2000;
  public static final int MAX_LISTED = 500;

  /**
   * Some of the long waits.
   *
   * @param percent of all the run's waits, so that shares add up to {@code longWaitsPercent}
   * @param fromS when the first was due
   * @param untilS when the last was due
   */
  public record Share(String of, long waits, double percent, double fromS, double untilS) {}

  public record Lapse(String group, double atS, String what) {}
}
