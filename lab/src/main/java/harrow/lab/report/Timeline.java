package harrow.lab.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run as it is drawn, of a bounded size. Times are seconds after time 0.
 *
 * @param groups the largest groups, largest first
 * @param omittedGroups how many smaller ones are left out
 * @param seconds one entry for each second, from 0
 */
public record Timeline(
    double endS, List<Group> groups, int omittedGroups, List<Fault> faults, List<Second> seconds) {
  public static final int MAX_GROUPS = 60;
  public static final int MAX_VIEWS = 600;

  /**
   * One group.
   *
   * @param size its members at time 0
   * @param views by their start; if there were too many, the smallest and briefest are left out
   */
  public record Group(String name, int size, List<View> views, int omittedViews) {}

  /**
   * One view, from its first installation (or time 0) until its last member moved on or ended.
   *
   * @param firstNode the lowest number of a node in it, so that a side can keep its place
   * @param predecessors the views that its members came from
   */
  public record View(
      String id,
      double startS,
      double endS,
      int size,
      String keyId,
      int firstNode,
      List<String> predecessors) {}

  /**
   * One occurrence of an event. It ends with the run unless it was undone.
   *
   * @param kind the scenario's word for it
   * @param what a few words, such as "isolate valley-3"
   */
  public record Fault(String kind, String what, double startS, double endS) {}

  /**
   * One second. Waits are of the messages due in it, and null if there was none or they are
   * infinite.
   *
   * @param uplinkKbitS the load of the fullest capped uplink; null without any
   * @param uplinkPercent the same, as a share of its cap
   */
  public record Second(
      long offered,
      long missed,
      @Nullable Double waitP50Ms,
      @Nullable Double waitP99Ms,
      @Nullable Double waitMaxMs,
      @Nullable Double uplinkKbitS,
      @Nullable Double uplinkPercent) {}
}
