package harrow.protocol.membership;

import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Who has answered in a subtree, by the view that they come from. */
final class Tally {
  private static final class Count {
    Holding holding;
    final List<Member> members = new ArrayList<>();

    Count(Holding holding) {
      this.holding = holding;
    }
  }

  private final Map<Long, Count> byView = new LinkedHashMap<>();
  private int size;
  private int roomForLeaves = SignedLeave.MOST;

  void add(Holding holding, List<Member> members) {
    Count count =
        byView.computeIfAbsent(holding.view(), view -> new Count(holding.withLeavesUpTo(0)));
    roomForLeaves += count.holding.leaves().size();
    count.holding = count.holding.with(holding).withLeavesUpTo(roomForLeaves);
    roomForLeaves -= count.holding.leaves().size();
    count.members.addAll(members);
    size += members.size();
  }

  /** Drops leaves of other views, which cannot be checked here, until so many more would fit. */
  void makeRoomForLeaves(int wanted) {
    for (Count count : byView.values()) {
      int held = count.holding.leaves().size();
      int dropped = Math.clamp(wanted - roomForLeaves, 0, held);
      if (dropped > 0) {
        count.holding = count.holding.withLeavesUpTo(held - dropped);
        roomForLeaves += dropped;
      }
    }
  }

  List<Member> members() {
    return byView.values().stream().flatMap(count -> count.members.stream()).toList();
  }

  /** All joiners come from view 0, wherever their last memberships ended. */
  List<Member> membersFrom(long view) {
    if (view == 0) {
      return byView.values().stream()
          .filter(count -> count.holding.isOfJoiners())
          .flatMap(count -> count.members.stream())
          .toList();
    }
    return byView.get(view) instanceof Count count ? count.members : List.of();
  }

  boolean includes(String name) {
    return members().stream().anyMatch(member -> member.name().equals(name));
  }

  /** Whether a member of that view is said to have left it, and has not answered. */
  boolean lacksLeaversOf(long view, Roster roster) {
    return byView.get(view) instanceof Count count
        && roster.select(count.holding.departed().get(0, roster.size())).stream()
            .anyMatch(leaver -> !includes(leaver.name()));
  }

  /** The members of that view who are said to have left it. */
  BitSet leaversOf(long view) {
    return byView.get(view) instanceof Count count ? count.holding.departed() : new BitSet();
  }

  int size() {
    return size;
  }

  /** V15: whether these can be added, and then our own, without naming too many leavers. */
  boolean hasRoomFor(List<Holding> holdings) {
    Map<Long, Holding> merged = new HashMap<>();
    byView.forEach((view, count) -> merged.put(view, count.holding));
    holdings.forEach(holding -> merged.merge(holding.view(), holding, Holding::with));
    int departed = 0;
    for (Holding holding : merged.values()) {
      departed += holding.departed().cardinality();
    }
    return departed + Roster.MAX_MEMBERS <= RollCallFrame.MAX_DEPARTED;
  }

  List<Party> parties(List<Roster> bases) {
    List<Party> parties = new ArrayList<>();
    for (Count count : byView.values()) {
      parties.add(new Party(count.holding, Delta.between(bases, count.members)));
    }
    return parties;
  }

  /** Fails if a node has answered twice, as one can that moves or restarts during the call. */
  Terms terms(Member root, List<Receipts> receipts) {
    Roster roster = Roster.of(members());
    List<Origin> origins = new ArrayList<>();
    for (Count count : byView.values()) {
      origins.add(new Origin(count.holding, roster.placesOf(count.members)));
    }
    return new Terms(roster, roster.indexOf(root), origins, Receipts.needyIn(roster, receipts));
  }
}
