package harrow.protocol.ordering;

import harrow.protocol.frame.StreamFrame.Ack;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The children that are in this member's view: for whom each speaks, and what they hold (O4). */
public final class Followers {
  private final Agenda agenda;
  private final int me;
  private final Roster roster;
  private final List<Follower> followers = new ArrayList<>();
  private @Nullable BitSet covered;

  Followers(Agenda agenda, int me, Roster roster) {
    this.agenda = agenda;
    this.me = me;
    this.roster = roster;
  }

  /** A child that is being sent this view's install, and so can be sent its messages after it. */
  public void expect(Link link) {
    followers.add(new Follower(link, roster.indexOf(link.name()), 0));
  }

  public void update(Link link, Report report) {
    Follower follower = find(link);
    if (follower == null) {
      follower = new Follower(link, roster.indexOf(link.name()), report.held());
      followers.add(follower);
    }
    BitSet now = report.covered().get(0, roster.size());
    if (follower.sent > 0 && !now.equals(follower.covered)) {
      follower.awaited = Math.max(follower.awaited, follower.sent);
    }
    follower.report = report.serial();
    follower.covered = now;
    follower.acknowledged = report.acknowledged();
    follower.acknowledgedUs = agenda.nowUs();
    covered = null;
  }

  /** One that a later report has overtaken may speak for fewer members than that does. */
  void acknowledge(Link link, Ack ack) {
    Follower follower = find(link);
    if (follower != null
        && follower.report == ack.report()
        && ack.acknowledged() > follower.acknowledged) {
      follower.acknowledged = ack.acknowledged();
      follower.acknowledgedUs = agenda.nowUs();
    }
  }

  /** The child is gone, and may not have passed on what it was given as a courier. */
  public void remove(Link link) {
    if (find(link) instanceof Follower follower) {
      follower.recallErrands(_ -> true);
      release(link);
    }
  }

  /** The child needs no more of this view, and still does its errands. */
  public void release(Link link) {
    if (followers.remove(find(link))) {
      covered = null;
    }
  }

  public void retain(Predicate<Link> kept) {
    for (Follower follower : List.copyOf(followers)) {
      if (!kept.test(follower.link)) {
        remove(follower.link);
      }
    }
  }

  public boolean includes(Link link) {
    return find(link) != null;
  }

  /** Whether a child of this site that was sent the install has yet to report. */
  public boolean areExpected() {
    for (Follower follower : followers) {
      if (follower.covered.isEmpty() && !follower.link.isFar()) {
        return true;
      }
    }
    return false;
  }

  /** The members for whom one child speaks. */
  public BitSet coveredBy(Link link) {
    Follower follower = find(link);
    return follower == null ? new BitSet() : (BitSet) follower.covered.clone();
  }

  /** This member and all for whom its children speak. The set is shared, and never changed. */
  public BitSet covered() {
    if (covered == null) {
      covered = coveredBy(_ -> true);
    }
    return covered;
  }

  /** This member and all for whom these children speak. */
  public BitSet coveredBy(Predicate<Link> counts) {
    BitSet all = new BitSet(roster.size());
    all.set(me);
    for (Follower follower : followers) {
      if (counts.test(follower.link)) {
        all.or(follower.covered);
      }
    }
    return all;
  }

  /** O4: how many messages everyone in {@link #covered} has delivered. */
  long acknowledged(long byMe) {
    long least = byMe;
    for (Follower follower : followers) {
      if (!follower.covered.isEmpty()) {
        least = Math.min(least, follower.acknowledged);
      }
    }
    return least;
  }

  boolean anyLink(Predicate<Link> test) {
    return followers.stream().anyMatch(follower -> test.test(follower.link));
  }

  List<Follower> all() {
    return followers;
  }

  @Nullable Follower find(Link link) {
    for (Follower follower : followers) {
      if (follower.link == link) {
        return follower;
      }
    }
    return null;
  }
}
