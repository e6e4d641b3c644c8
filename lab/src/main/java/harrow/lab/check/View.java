package harrow.lab.check;

import harrow.lab.record.Roster;
import harrow.lab.record.Rosters;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One view, and all who installed it, earliest first. */
record View(String id, Roster roster, List<Holding> holders, Map<String, Holding> byMember) {
  static View of(List<Holding> holders, Rosters rosters) {
    Map<String, Holding> byMember = new HashMap<>();
    holders.forEach(holder -> byMember.putIfAbsent(holder.me(), holder));
    Holding first = holders.getFirst();
    return new View(first.view(), rosters.of(first.tenure().members()), holders, byMember);
  }

  long firstUs() {
    return holders.getFirst().tenure().installedUs();
  }

  long lastUs() {
    return holders.getLast().tenure().installedUs();
  }

  String keyId() {
    return holders.getFirst().tenure().keyId();
  }

  List<String> predecessors() {
    return holders.stream()
        .flatMap(holder -> holder.previous().stream())
        .map(Holding::view)
        .distinct()
        .toList();
  }

  /** One holder for each different thing that was delivered in it, the longest first. */
  List<Holding> distinctDeliveries() {
    Set<Long> seen = new HashSet<>();
    return holders.stream()
        .filter(holder -> seen.add(holder.tenure().delivered().hash()))
        .sorted(Comparator.comparingInt(Holding::count).reversed())
        .toList();
  }
}
