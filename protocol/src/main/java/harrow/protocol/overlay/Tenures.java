package harrow.protocol.overlay;

import harrow.protocol.roster.Member;
import java.util.LinkedHashMap;
import java.util.List;

/** Who has joined while whom was away, so that one who returns is told only what it can lack. */
final class Tenures {
  /** By name, the count of this member's views at which something happened. */
  private static final class Dates {
    /** Overflow forgets the oldest, which then share the date of the last that was forgotten. */
    private static final int MOST = 256;

    private final LinkedHashMap<String, Integer> byName = new LinkedHashMap<>();
    private int forgotten;

    void note(List<Member> members, int date) {
      for (Member member : members) {
        byName.putLast(member.name(), date);
        if (byName.size() > MOST) {
          forgotten = byName.pollFirstEntry().getValue();
        }
      }
    }

    int of(String name) {
      return byName.getOrDefault(name, forgotten);
    }
  }

  private final Dates came = new Dates();
  private final Dates went = new Dates();
  private int views;

  void onInstalled(List<Member> joined, List<Member> gone) {
    views++;
    came.note(joined, views);
    went.note(gone, views);
  }

  boolean cameAfter(Member member, String absentee) {
    return came.of(member.name()) >= went.of(absentee);
  }
}
