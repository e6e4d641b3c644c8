package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers this member as the way round: to those who have lost a root that it reaches (T9), and to a
 * parent that it has left for a better tree (T8).
 */
public final class Detours {
  private static final long LIFE_US = SECOND;
  private static final long SLACK_US = 60 * MS;

  /** Overflow forgets the oldest. */
  private static final int MAX_NUDGES = 4;

  private static final class Nudged {
    final Link link;
    final long rank;
    final long root;
    final long atUs;
    long invitedUs = NEVER;

    Nudged(Link link, long rank, long root, long atUs) {
      this.link = link;
      this.rank = rank;
      this.root = root;
      this.atUs = atUs;
    }
  }

  private final Agenda agenda;
  private final String group;
  private final Tree tree;
  private final List<Nudged> nudges = new ArrayList<>(0);
  private @Nullable Link follower;
  private long followerDueUs;

  public Detours(Agenda agenda, String group, Tree tree) {
    this.agenda = agenda;
    this.group = group;
    this.tree = tree;
  }

  /** The root is the best that the sender reaches. */
  public void onNudge(Link link, long root) {
    Link parent = tree.parentLink();
    if (parent == link || (parent == null && !tree.isSearching())) {
      return;
    }
    if (parent != null) {
      parent.suspect();
    }
    nudges.removeIf(each -> each.link == link || (!isStranded(each) && each.invitedUs == NEVER));
    if (nudges.size() == MAX_NUDGES) {
      nudges.removeFirst();
    }
    nudges.add(new Nudged(link, Rank.of(group, link.contact()), root, agenda.nowUs()));
  }

  /** The invitation may queue behind all that a new view has let go, and so may the reply. */
  void inviteFormerParent(Link former) {
    new Hello(group, tree.place(), true).sendTo(former);
    if (former.floorUs() >= Link.VERY_FAR_US) {
      follower = former;
      followerDueUs = agenda.nowUs() + former.floorUs() * 7 / 2;
    }
  }

  /** That member has a root as good as ours, and needs no way round. */
  void onArrived(Link link) {
    follower = link == follower ? null : follower;
  }

  public void poll() {
    offer(false);
  }

  /**
   * Whether a member that has been called should put off its answer. On a long way, one that comes
   * just too late for a roll call would miss the deadline in the next.
   */
  public boolean areAwaited() {
    offer(true);
    if (follower != null) {
      return true;
    }
    for (Nudged nudged : nudges) {
      if (isStranded(nudged)
          && nudged.invitedUs != NEVER
          && nudged.link.floorUs() >= Link.VERY_FAR_US
          && !agenda.due(nudged.invitedUs + nudged.link.roundTripUs() + SLACK_US)) {
        return true;
      }
    }
    return false;
  }

  /** A call shows that the way to the root works. */
  private void offer(boolean called) {
    if (follower != null
        && (tree.child(follower) != null || follower.isDoubted() || agenda.due(followerDueUs))) {
      follower = null;
    }
    if (nudges.isEmpty()) {
      return;
    }
    nudges.removeIf(this::isOver);
    for (Nudged nudged : nudges) {
      if (nudged.invitedUs != NEVER) {
        continue;
      }
      if (isStranded(nudged) && canLead(nudged) && (called || hasEndured(nudged.atUs))) {
        nudged.invitedUs = agenda.nowUs();
        new Hello(group, tree.place(), true).sendTo(nudged.link);
      } else {
        agenda.soon();
      }
    }
  }

  private boolean isStranded(Nudged nudged) {
    return nudged.root > tree.place().root();
  }

  private boolean isOver(Nudged nudged) {
    long sinceUs = nudged.invitedUs == NEVER ? nudged.atUs : nudged.invitedUs;
    return tree.isRoot()
        || tree.child(nudged.link) != null
        || tree.uplink(nudged.link) != null
        || agenda.nowUs() - sinceUs > LIFE_US + tree.roundTripUs();
  }

  /**
   * On a long way even a deep place is better than a view apart and a merge after it, unless the
   * uplinks are too full for further moves.
   */
  private boolean canLead(Nudged nudged) {
    Tree.Uplink parent = tree.parent();
    return parent != null
        && (tree.place().path().size() <= 2
            || (tree.spanUs() >= Link.VERY_FAR_US && parent.capacity() == 0))
        && tree.place().sure()
        && tree.place().canCarry(nudged.rank);
  }

  /**
   * Whether the edge to the parent has been seen to work since the trouble began: on a long way,
   * one just accepted will do.
   */
  private boolean hasEndured(long sinceUs) {
    Tree.Uplink parent = tree.parent();
    return parent != null
        && (parent.link.hasEchoed(sinceUs)
            || (parent.link.floorUs() >= Link.VERY_FAR_US
                && parent.lead != null
                && parent.sinceUs > sinceUs - LIFE_US));
  }
}
