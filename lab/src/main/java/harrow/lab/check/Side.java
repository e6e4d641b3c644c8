package harrow.lab.check;

import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What the core of one side installed, up to the group's next touch. A view counts as exact whether
 * or not it lists the side's excused members.
 */
final class Side {
  private final Evidence evidence;
  private final int[] nodes;

  private final int[] core;

  /** Views must list all of the core, but only these have records to show. */
  private final int[] witnesses;

  final long untilUs;
  private final Map<String, Boolean> exact = new HashMap<>();

  Side(Evidence evidence, int[] nodes, int[] core, long untilUs) {
    this.evidence = evidence;
    this.nodes = nodes;
    this.core = core;
    this.witnesses = Arrays.stream(core).filter(node -> !evidence.unrecorded.get(node)).toArray();
    this.untilUs = untilUs;
  }

  /**
   * When the last member installed one view that lists exactly the side, if that was by the horizon
   * and no member went on to a wrong view before it.
   */
  OptionalLong agreedBy(long horizonUs) {
    Map<String, Long> common = exactTail(witnesses[0], horizonUs);
    for (int i = 1; i < witnesses.length && !common.isEmpty(); i++) {
      Map<String, Long> tail = exactTail(witnesses[i], horizonUs);
      common.keySet().retainAll(tail.keySet());
      common.replaceAll(
          (view, installedUs) -> Math.max(installedUs, tail.getOrDefault(view, installedUs)));
    }
    return common.values().stream().mapToLong(installedUs -> installedUs).min();
  }

  /** Whether each member was in a view that lists exactly the side, at some time from then on. */
  boolean eachHadAnExactViewSince(long timeUs) {
    return Arrays.stream(witnesses).allMatch(node -> hadAnExactViewSince(node, timeUs));
  }

  private boolean hadAnExactViewSince(int node, long timeUs) {
    for (Tenure tenure : installed(node, untilUs).reversed()) {
      if (isExact(tenure)) {
        return true;
      } else if (tenure.installedUs() <= timeUs) {
        break;
      }
    }
    return false;
  }

  /** The first view installed after this time that does not list exactly the side. */
  Optional<Tenure> wrongViewAfter(long timeUs) {
    return Arrays.stream(core)
        .boxed()
        .flatMap(node -> installed(node, untilUs).stream())
        .filter(tenure -> tenure.installedUs() > timeUs && !isExact(tenure))
        .min(Comparator.comparingLong(Tenure::installedUs));
  }

  /** Who was in which view at this time. */
  String describe(long timeUs) {
    Map<String, List<String>> byView = new LinkedHashMap<>();
    for (int node : witnesses) {
      List<Tenure> tenures = installed(node, timeUs);
      String view = tenures.isEmpty() ? "no view" : describe(tenures.getLast(), timeUs);
      byView.computeIfAbsent(view, _ -> new ArrayList<>()).add(evidence.name(node));
    }
    List<String> parts =
        byView.entrySet().stream()
            .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
            .map(entry -> "[" + Rosters.some(entry.getValue()) + "] in " + entry.getKey())
            .toList();
    return Rosters.some(parts);
  }

  boolean hasWitnesses() {
    return witnesses.length > 0;
  }

  int size() {
    return nodes.length;
  }

  private static String describe(Tenure tenure, long timeUs) {
    return "view %s of %d%s"
        .formatted(
            tenure.view(),
            tenure.members().size(),
            tenure.rekeyingUs() <= timeUs ? ", rekeying" : "");
  }

  /** The views since a member's last wrong one, with when it installed them. */
  private Map<String, Long> exactTail(int node, long horizonUs) {
    Map<String, Long> tail = new HashMap<>();
    for (Tenure tenure : installed(node, horizonUs).reversed()) {
      if (!isExact(tenure)) {
        break;
      }
      tail.put(tenure.view(), tenure.installedUs());
    }
    return tail;
  }

  /** The views so far of the node's incarnation at this time. */
  private List<Tenure> installed(int node, long timeUs) {
    long atUs = Math.min(timeUs, untilUs - 1);
    for (Membership membership : evidence.memberships(node)) {
      if (membership.joinedUs() <= atUs
          && atUs < membership.endedUs()
          && atUs < membership.leaveAskedUs()) {
        return membership.tenures().stream()
            .filter(tenure -> tenure.installedUs() <= atUs)
            .toList();
      }
    }
    return List.of();
  }

  private boolean isExact(Tenure tenure) {
    return exact.computeIfAbsent(
        tenure.view(), view -> evidence.view(view).roster().fits(core, nodes));
  }
}
