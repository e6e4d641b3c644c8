package harrow.protocol.membership;

import harrow.protocol.frame.LeaveFrame.Gather;
import harrow.protocol.frame.LeaveFrame.Subtotal;
import harrow.protocol.frame.LeaveFrame.Total;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.frame.StopSums;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in summing the {@link StopTags} for one block of one view (V17). This is
 * Chang's echo algorithm. Leavers keep their places in its tree, so it needs no new view, and one
 * pass serves all who leave from that block.
 */
final class StopEcho {
  /** A credential that is being fetched (G2) comes within a round trip. */
  private static final long KEY_WAIT_US = Promised.LONGEST_RTT_US;

  private final String group;
  private final StopTags tags;
  private final int leaver;
  private final long beganUs;
  private final Set<Channel> awaited;

  /** The children that have given their subtotals, and wait for the total. */
  private final Set<Channel> branches = new LinkedHashSet<>();

  /** Of members that the view lists, but that left before it reached them. */
  private final Map<Long, SignedLeave> leaves = new LinkedHashMap<>();

  /** Null at the top, and once the parent has answered or is lost. */
  private @Nullable Channel parent;

  private StopSums sums = StopSums.none();
  private boolean hasAsked;
  private boolean hasSpoken;
  private boolean hasReported;
  private boolean hasPassed;

  /** The leaver is the place of the one whose leave began it. */
  StopEcho(
      String group,
      StopTags tags,
      int leaver,
      @Nullable Channel parent,
      Collection<Channel> children) {
    this.group = group;
    this.tags = tags;
    this.leaver = leaver;
    this.parent = parent;
    beganUs = tags.station().nowUs();
    awaited = new LinkedHashSet<>(children);
  }

  StopTags tags() {
    return tags;
  }

  boolean hangsFrom(Channel link) {
    return link == parent;
  }

  boolean hasSpoken() {
    return hasSpoken;
  }

  /** Null until the echo has passed. */
  @Nullable StopSums total() {
    return hasPassed ? sums : null;
  }

  List<SignedLeave> leaves() {
    return List.copyOf(leaves.values());
  }

  void note(List<SignedLeave> signed) {
    for (SignedLeave leave : signed) {
      if (leaves.size() < SignedLeave.MOST) {
        leaves.putIfAbsent(leave.incarnation(), leave);
      }
    }
  }

  /**
   * Adds this member's tags, once it has the keys. Without the leaver's it abstains: the leaver
   * then asks it alone, where a false tag would have it ask everybody. Those whom a {@code later}
   * view lists must do just that.
   */
  void speak(Roster later) {
    Station station = tags.station();
    BitSet keyless = tags.keyless(tags.blockOf(leaver));
    if (!keyless.isEmpty() && station.exchanges.isSpent()) {
      return;
    }
    if (!keyless.get(leaver)) {
      hasSpoken = true;
      sums = sums.plus(tags.own(leaver, later));
    } else {
      hasSpoken = station.agenda.due(beganUs + KEY_WAIT_US);
    }
  }

  /** Returns whether a total will follow. A child that has just moved here counts too. */
  boolean onSubtotal(Channel child, Subtotal subtotal) {
    awaited.remove(child);
    BitSet signers = subtotal.sums().signers();
    if (hasReported
        || !fits(signers)
        || signers.get(tags.me())
        || signers.intersects(sums.signers())
        || !branches.add(child)) {
      return false;
    }
    sums = sums.plus(subtotal.sums());
    note(subtotal.leaves());
    return true;
  }

  void onTotal(Channel from, Total total) {
    if (from == parent) {
      parent = null;
      BitSet signers = total.sums().signers();
      if (hasReported && !signers.isEmpty() && fits(signers)) {
        sums = total.sums();
        note(total.leaves());
      }
    }
  }

  private boolean fits(BitSet signers) {
    return signers.length() <= tags.roster().size();
  }

  void onLost(Channel link) {
    awaited.remove(link);
    branches.remove(link);
    parent = link == parent ? null : parent;
  }

  /** Ends it with what there is, so that nobody waits for this member. */
  void giveUp() {
    hasSpoken = true;
    awaited.forEach(new Total(group, tags.view(), leaver, StopSums.none(), List.of())::sendTo);
    awaited.clear();
    pass();
    parent = null;
    pass();
  }

  void ask() {
    if (!hasAsked) {
      hasAsked = true;
      if (parent != null) {
        new Gather(group, tags.view(), leaver, false).sendTo(parent);
      }
      awaited.forEach(new Gather(group, tags.view(), leaver, true)::sendTo);
    }
  }

  /** Sends the subtotal up, and the total down, when each is whole. */
  void pass() {
    if (!hasReported && hasSpoken && awaited.isEmpty()) {
      hasReported = true;
      keepOnlyNeededLeaves();
      if (parent != null) {
        new Subtotal(group, tags.view(), leaver, sums, leaves()).sendTo(parent);
      }
    }
    if (hasReported && parent == null && !hasPassed) {
      hasPassed = true;
      branches.forEach(new Total(group, tags.view(), leaver, sums, leaves())::sendTo);
      branches.clear();
    }
  }

  private void keepOnlyNeededLeaves() {
    if (!leaves.isEmpty()) {
      BitSet silent = tags.roster().everyone();
      silent.andNot(sums.signers());
      Set<Long> incarnations = new HashSet<>();
      tags.roster().select(silent).forEach(member -> incarnations.add(member.incarnation()));
      leaves.keySet().retainAll(incarnations);
    }
  }
}
