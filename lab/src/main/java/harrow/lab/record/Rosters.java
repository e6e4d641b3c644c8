package harrow.lab.record;

import harrow.lab.plan.Plan;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Keeps one copy of each list of members, since hundreds of clients hear the same. Thread-safe. */
public final class Rosters {
  private final Map<String, Integer> nodeByName = new HashMap<>();
  private final Map<String, String> names = new ConcurrentHashMap<>();
  private final Map<List<String>, Roster> known = new ConcurrentHashMap<>();

  public Rosters(Plan plan) {
    plan.nodes().forEach(node -> nodeByName.put(node.name(), node.index()));
  }

  public Roster of(List<String> members) {
    Roster roster = known.get(members);
    if (roster == null) {
      List<String> heard =
          members.stream().map(member -> names.computeIfAbsent(member, same -> same)).toList();
      roster =
          known.computeIfAbsent(
              heard.stream().sorted().toList(), sorted -> new Roster(sorted, this));
      known.put(heard, roster);
    }
    return roster;
  }

  /** {@link Roster#STRANGER} if the plan has no node of that name. */
  public int nodeOf(String member) {
    int slash = member.lastIndexOf('/');
    return slash < 0
        ? Roster.STRANGER
        : nodeByName.getOrDefault(member.substring(0, slash), Roster.STRANGER);
  }

  /** The first few of some names, for a message. */
  public static String some(Collection<String> members) {
    String shown = members.stream().limit(5).collect(Collectors.joining(", "));
    return members.size() > 5 ? shown + " and " + (members.size() - 5) + " more" : shown;
  }
}
