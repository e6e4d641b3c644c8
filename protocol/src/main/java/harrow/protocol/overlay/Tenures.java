package harrow.protocol.overlay;

import harrow.protocol.roster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Who has joined while whom was away, so that one who returns is told only what it can lack. */
final class Tenures {
  /** By name, the count of this member's views at which each came, and at which each went. */
  private final Map<String, Integer> came = new HashMap<>();

  private final Map<String, Integer> went = new HashMap<>();
  private int views;

  /** Only the names that are remembered anyway are kept. */
  void onInstalled(List<Member> joined, List<Member> gone, Predicate<String> remembered) {
    views++;
    came.keySet().removeIf(remembered.negate());
    went.keySet().removeIf(remembered.negate());
    gone.forEach(member -> went.put(member.name(), views));
    joined.forEach(member -> came.put(member.name(), views));
  }

  boolean cameAfter(Member member, String absentee) {
    return came.getOrDefault(member.name(), -1) >= went.getOrDefault(absentee, 0);
  }
}
