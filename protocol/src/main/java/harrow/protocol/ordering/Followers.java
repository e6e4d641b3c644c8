package harrow.protocol.ordering;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Subtree;
import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The children that are in this member's view: for whom each speaks, and what it was sent (O4). */
public final class Followers {
  private final Agenda agenda;
  private final Roster roster;
  private final Subtree subtree;
  private final long openingMarkers;
  private final List<Follower> followers = new ArrayList<>();

  Followers(Agenda agenda, Roster roster, Subtree subtree, long openingMarkers) {
    this.agenda = agenda;
    this.roster = roster;
    this.subtree = subtree;
    this.openingMarkers = openingMarkers;
  }

  /** A child that is being sent this view's install, and so can be sent its messages after it. */
  public void expect(Link link) {
    add(link, 0);
  }

  private Follower add(Link link, long held) {
    int place = roster.indexOf(link.name());
    Follower follower =
        new Follower(link, place, subtree.add(link, place), Math.max(held, openingMarkers));
    followers.add(follower);
    return follower;
  }

  public void update(Link link, Report report) {
    Follower follower = find(link) instanceof Follower known ? known : add(link, report.held());
    follower.claimed = 0;
    subtree.onReport(follower.branch, report.covered().get(0, roster.size()));
    follower.acknowledgedUs = agenda.nowUs();
  }

  /**
   * A child that holds more than it did has not stalled, even if earlier sums have yet to come.
   * Returns whether that may let anything go on. It cannot while a like child is as far behind as
   * this one was.
   */
  boolean onAck(Link link, ReceiptFrame.Ack ack) {
    if (!(find(link) instanceof Follower follower)) {
      return true;
    }
    if (ack.after() + ack.sums().length > follower.acknowledged()) {
      follower.claimed = ack.after() + ack.sums().length;
      follower.acknowledgedUs = agenda.nowUs();
    }
    if (follower.acknowledged() < follower.sent) {
      link.expect();
    }
    for (Follower other : followers) {
      if (other != follower
          && other.acknowledged() <= follower.branch.acknowledged()
          && other.branch.counts()
          && other.branch.leavesSite() == follower.branch.leavesSite()) {
        return false;
      }
    }
    return true;
  }

  /** The child is gone, and may not have passed on what it was given as a courier. */
  public void remove(Link link) {
    if (find(link) instanceof Follower follower) {
      follower.recallErrands(_ -> true);
      followers.remove(follower);
      subtree.remove(follower.branch);
    }
  }

  /** The child needs no more of this view. It still does its errands, and its sums still count. */
  public void release(Link link) {
    followers.removeIf(follower -> follower.link == link);
  }

  public void retain(Predicate<Link> kept) {
    for (Follower follower : List.copyOf(followers)) {
      if (!kept.test(follower.link)) {
        remove(follower.link);
      }
    }
  }

  public boolean includes(Channel link) {
    return find(link) != null;
  }

  /** Whether a child of this site that was sent the install has yet to report. */
  public boolean areExpected() {
    for (Follower follower : followers) {
      if (follower.branch.covered().isEmpty() && !follower.link.isFar()) {
        return true;
      }
    }
    return false;
  }

  /** The members for whom one child speaks. */
  public BitSet coveredBy(Channel link) {
    Follower follower = find(link);
    return follower == null ? new BitSet() : (BitSet) follower.branch.covered().clone();
  }

  /** This member and all for whom its children speak. The set is shared, and never changed. */
  public BitSet covered() {
    return subtree.covered();
  }

  /** This member and all for whom these children speak. */
  public BitSet coveredBy(Predicate<Channel> counts) {
    return subtree.coveredBy(counts);
  }

  /** O8: how many entries the whole view says that it has, even if some of their sums are late. */
  long acknowledgedByAll() {
    long least = covered().cardinality() == roster.size() ? subtree.acknowledgedByMe() : 0;
    for (Follower follower : followers) {
      least = Math.min(least, follower.acknowledged());
    }
    return least;
  }

  boolean anyLink(Predicate<Link> test) {
    for (int i = 0; i < followers.size(); i++) {
      if (test.test(followers.get(i).link)) {
        return true;
      }
    }
    return false;
  }

  boolean mayBeBehindNat(Follower follower) {
    return roster.get(follower.place).contact().mayBeBehindNat();
  }

  List<Follower> all() {
    return followers;
  }

  @Nullable Follower find(Channel link) {
    for (Follower follower : followers) {
      if (follower.link == link) {
        return follower;
      }
    }
    return null;
  }
}
