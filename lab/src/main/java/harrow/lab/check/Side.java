package harrow.lab.check;

import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * What the core of one side installed, up to the group's next touch. A view counts as exact whether
 * or not it lists the side's excused members.
 */
final class Side {
  /** When a view was open. */
  private record Held(long fromUs, long untilUs) {
    Held overlap(Held other) {
      return new Held(Math.max(fromUs, other.fromUs), Math.min(untilUs, other.untilUs));
    }
  }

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
   * When the side had its key: when the last member installed a view that lists exactly the side,
   * and that all then held open together. Empty unless that was by the horizon, no member went on
   * to a wrong view, and such a view is still open there. Excused members may end one at any time,
   * so beside them it need only have been open.
   *
   * @param sinceUs the touch. A view from before it counts only if it did not end.
   */
  OptionalLong agreedBy(long sinceUs, long horizonUs) {
    long atUs = Math.min(horizonUs, untilUs - 1);
    Collection<Held> views = heldByAll(atUs);
    boolean excused = core.length < nodes.length;
    if (!excused && views.stream().noneMatch(view -> view.untilUs > atUs)) {
      return OptionalLong.empty();
    }
    return views.stream()
        .filter(view ->
            view.untilUs > atUs
                || (view.untilUs > Math.max(view.fromUs, sinceUs)
                    && (excused || view.fromUs > sinceUs)))
        .mapToLong(Held::fromUs)
        .min();
  }

  /** When a side that had no key at this time got one. */
  OptionalLong agreedAfter(long timeUs) {
    return heldByAll(untilUs).stream()
        .filter(view -> view.fromUs > timeUs && view.untilUs > view.fromUs)
        .mapToLong(Held::fromUs)
        .min();
  }

  /** Whether some member's last view at this time leaves out another of the core. */
  boolean hasToMergeAt(long timeUs) {
    return Arrays.stream(witnesses)
        .mapToObj(node -> installed(node, timeUs))
        .anyMatch(tenures ->
            tenures.isEmpty()
                || !Arrays.stream(core)
                    .allMatch(evidence.view(tenures.getLast().view()).roster()::listsNode));
  }

  /** The first time at which a member had been without a key for so long, counting from then. */
  OptionalLong keylessFor(long limitUs, long sinceUs) {
    LongStream.Builder times = LongStream.builder();
    for (int node : witnesses) {
      long nextViewUs = untilUs;
      for (Tenure tenure : installed(node, untilUs).reversed()) {
        long endedUs = Math.max(tenure.rekeyingUs(), sinceUs);
        if (nextViewUs - endedUs > limitUs) {
          times.add(endedUs + limitUs);
        }
        nextViewUs = tenure.installedUs();
      }
    }
    return times.build().min();
  }

  /** Whether each member was in a view that lists exactly the side, at some time from then on. */
  boolean eachHadAnExactViewSince(long timeUs) {
    return Arrays.stream(witnesses).allMatch(node -> hadAnExactViewSince(node, timeUs));
  }

  private boolean hadAnExactViewSince(int node, long timeUs) {
    for (Tenure tenure : installed(node, untilUs).reversed()) {
      if (isExact(tenure) && tenure.rekeyingUs() > timeUs) {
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

  /** The exact views that every member has installed since its last wrong one. */
  private Collection<Held> heldByAll(long horizonUs) {
    Map<String, Held> common = exactTail(witnesses[0], horizonUs);
    for (int i = 1; i < witnesses.length && !common.isEmpty(); i++) {
      Map<String, Held> tail = exactTail(witnesses[i], horizonUs);
      common.keySet().retainAll(tail.keySet());
      common.replaceAll((view, held) -> held.overlap(tail.getOrDefault(view, held)));
    }
    return common.values();
  }

  private Map<String, Held> exactTail(int node, long horizonUs) {
    Map<String, Held> tail = new HashMap<>();
    for (Tenure tenure : installed(node, horizonUs).reversed()) {
      if (!isExact(tenure)) {
        break;
      }
      tail.put(tenure.view(), new Held(tenure.installedUs(), tenure.rekeyingUs()));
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
