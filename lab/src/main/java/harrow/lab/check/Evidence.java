package harrow.lab.check;

import harrow.lab.plan.Plan;
import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.Violations;
import harrow.lab.schedule.History;
import harrow.lab.schedule.Situation;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** All the records of one group, indexed, and the place to report what they prove. */
final class Evidence {
  final Plan plan;
  final Plan.Group group;
  final Rosters rosters;
  final History history;
  final List<Step> steps;
  final Situation atEnd;
  final long zeroUs;
  final long endUs;
  final Map<Integer, SeatRecord> seats = new TreeMap<>();

  /** The nodes of lost machines. Nothing is known of what they sent or got. */
  final BitSet unrecorded;

  /** In the order of their first installation. */
  final Map<String, View> views = new LinkedHashMap<>();

  final Map<String, Membership> incarnations = new HashMap<>();
  private final Violations violations;

  Evidence(
      Recording run, int group, List<SeatRecord> records, Rosters rosters, Violations violations) {
    this.plan = run.plan();
    this.group = plan.groups().get(group);
    this.rosters = rosters;
    this.history = run.chronicle().of(group);
    this.steps = run.chronicle().steps();
    this.atEnd = run.chronicle().now();
    this.zeroUs = run.zeroUs();
    this.endUs = run.endUs();
    this.violations = violations;
    this.unrecorded = run.chronicle().lost();
    unrecorded.stream().forEach(node -> seats.put(node, SeatRecord.lost(node, group)));
    records.forEach(seat -> seats.put(seat.node(), seat));
    List<Holding> holdings = new ArrayList<>();
    for (SeatRecord seat : seats.values()) {
      for (Membership membership : seat.memberships()) {
        incarnations.putIfAbsent(membership.me(), membership);
        for (int i = 0; i < membership.tenures().size(); i++) {
          holdings.add(new Holding(seat.node(), membership, i));
        }
      }
    }
    holdings.stream()
        .sorted(Comparator.comparingLong(holding -> holding.tenure().installedUs()))
        .collect(Collectors.groupingBy(Holding::view, LinkedHashMap::new, Collectors.toList()))
        .forEach((id, holders) -> views.put(id, View.of(holders, rosters)));
  }

  View view(String id) {
    return Objects.requireNonNull(views.get(id));
  }

  List<Membership> memberships(int node) {
    SeatRecord seat = seats.get(node);
    return seat == null ? List.of() : seat.memberships();
  }

  String name(int node) {
    return plan.nodes().get(node).name();
  }

  String time(long timeUs) {
    return String.format(Locale.ROOT, "%.3f s", (timeUs - zeroUs) / 1e6);
  }

  void breach(Promise promise, long atUs, String what) {
    violations.add(promise, atUs, group.name() + ": " + what);
  }
}
