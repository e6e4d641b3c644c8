package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A site's members by machine (T13). The best on each machine is its <em>leader</em>, as in MPI's
 * hierarchical collectives. It alone takes the stream from outside, and passes it to its
 * <em>mates</em>. Ranks within a site are the same in all groups, so leaders tend to be too.
 *
 * <p>A member whose machine is unknown leads itself, and so do all in a site of one machine.
 */
final class Housing {
  private final List<Member> leaders = new ArrayList<>();
  private final Map<Member, Member> leadersByMate = new HashMap<>();
  private final Set<Member> followed = new HashSet<>();

  /** A machine has a further leader once the last has so many mates. */
  Housing(List<Member> ranked, int fan) {
    boolean apart = !isOneMachine(ranked);
    Map<Integer, List<Member>> byTag = new HashMap<>();
    for (Member member : ranked) {
      int tag = member.machine().tag();
      List<Member> earlier = byTag.computeIfAbsent(tag, _ -> new ArrayList<>());
      int sinceLeader = apart && tag != 0 ? earlier.size() % (fan + 1) : 0;
      if (sinceLeader == 0) {
        leaders.add(member);
      } else {
        leadersByMate.put(member, earlier.get(earlier.size() - sinceLeader));
      }
      earlier.add(member);
    }
    followed.addAll(leadersByMate.values());
  }

  static boolean isOneMachine(List<Member> members) {
    int tag = members.getFirst().machine().tag();
    return members.stream().allMatch(member -> member.machine().tag() == tag);
  }

  /** Each that is unknown counts as one. */
  static int machinesOf(List<Member> members) {
    Set<Integer> tags = new HashSet<>();
    return (int)
        members.stream()
            .map(member -> member.machine().tag())
            .filter(tag -> tag == 0 || tags.add(tag))
            .count();
  }

  /** The best first. */
  List<Member> leaders() {
    return leaders;
  }

  /** Null if it is a leader itself. */
  @Nullable Member leaderOf(Member member) {
    return leadersByMate.get(member);
  }

  boolean hasMates(Member leader) {
    return followed.contains(leader);
  }
}
