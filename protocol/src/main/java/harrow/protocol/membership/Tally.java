package harrow.protocol.membership;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Who has answered in a subtree, by the view that they come from. */
final class Tally {
  private static final class Count {
    Holding holding;
    final List<Member> members = new ArrayList<>();

    Count(Holding holding) {
      this.holding = holding;
    }

    Holding holdingWith(Map<Long, List<SignedLeave>> leaves) {
      return holding.withLeaves(leaves.getOrDefault(holding.view(), List.of()));
    }
  }

  private final Map<Long, Count> byView = new LinkedHashMap<>();
  private int size;

  /** They are of other views, and so cannot be checked here. */
  private final List<List<Leave>> leavesByBranch = new ArrayList<>();

  private List<Leave> ownLeaves = List.of();

  private record Leave(long view, SignedLeave signed) {}

  /** A branch whose members all come from one view. */
  void add(Holding holding, List<Member> members) {
    addBranch(List.of(holding), List.of(members));
  }

  void addBranch(List<Holding> holdings, List<List<Member>> members) {
    for (int i = 0; i < holdings.size(); i++) {
      Holding bare = holdings.get(i).withLeaves(List.of());
      Count count = byView.computeIfAbsent(bare.view(), _ -> new Count(bare));
      count.holding = count.holding.with(bare);
      count.members.addAll(members.get(i));
      size += members.get(i).size();
    }
    leavesByBranch.add(
        inTurn(holdings.stream().map(Tally::leavesOf).toList()).limit(SignedLeave.MOST).toList());
  }

  /** This member has checked its leaves, so they come first. */
  void addOwn(Holding holding, Member me) {
    ownLeaves = leavesOf(holding);
    add(holding, List.of(me));
  }

  private static List<Leave> leavesOf(Holding holding) {
    return holding.leaves().stream().map(each -> new Leave(holding.view(), each)).toList();
  }

  /** V10: one of each, and then a second of each, so that a liar crowds out nobody's first ones. */
  private static Stream<Leave> inTurn(List<List<Leave>> lists) {
    return IntStream.range(0, lists.stream().mapToInt(List::size).max().orElse(0))
        .boxed()
        .flatMap(i -> lists.stream().filter(each -> i < each.size()).map(each -> each.get(i)));
  }

  /** As many as one answer carries, by view. */
  private Map<Long, List<SignedLeave>> leaves() {
    return Stream.concat(ownLeaves.stream(), inTurn(leavesByBranch))
        .distinct()
        .limit(SignedLeave.MOST)
        .collect(groupingBy(Leave::view, mapping(Leave::signed, toList())));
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
    var leaves = leaves();
    List<Party> parties = new ArrayList<>();
    for (Count count : byView.values()) {
      parties.add(new Party(count.holdingWith(leaves), Delta.between(bases, count.members)));
    }
    return parties;
  }

  /** Fails if a node has answered twice, as one can that moves or restarts during the call. */
  Terms terms(Member root, List<Receipts> receipts, boolean closed) {
    Roster roster = Roster.of(members());
    var leaves = leaves();
    List<Origin> origins = new ArrayList<>();
    for (Count count : byView.values()) {
      origins.add(new Origin(count.holdingWith(leaves), roster.placesOf(count.members)));
    }
    return new Terms(
        roster, roster.indexOf(root), origins, Receipts.needyIn(roster, receipts), closed);
  }
}
