package harrow.protocol.ordering;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The children that are in this member's view: what each was sent, and for whom it speaks. */
public final class Followers {
  private static final class Follower {
    final Link link;
    BitSet covered = new BitSet();
    long acknowledged;
    long sent;
    long toldStable = -1;

    /** The last message that someone in its subtree sent, and so waits to hear is stable. */
    long awaited;

    Follower(Link link, long sent) {
      this.link = link;
      this.sent = sent;
    }
  }

  private final long view;
  private final int me;
  private final int size;
  private final List<Follower> followers = new ArrayList<>();

  /** Within one feed, the frames made so far, by the position before their first entry. */
  private final Map<Long, byte[]> frames = new HashMap<>();

  private @Nullable BitSet covered;

  Followers(long view, int me, int size) {
    this.view = view;
    this.me = me;
    this.size = size;
  }

  /** A child that is being sent this view's install, and so can be sent its messages after it. */
  public void expect(Link link) {
    followers.add(new Follower(link, 0));
  }

  public void update(Link link, Report report) {
    Follower follower = find(link);
    if (follower == null) {
      follower = new Follower(link, report.held());
      followers.add(follower);
    }
    BitSet now = report.covered().get(0, size);
    if (follower.sent > 0 && !now.equals(follower.covered)) {
      follower.awaited = Math.max(follower.awaited, follower.sent);
    }
    follower.covered = now;
    follower.acknowledged = report.acknowledged();
    covered = null;
  }

  void acknowledge(Link link, long acknowledged) {
    Follower follower = find(link);
    if (follower != null) {
      follower.acknowledged = acknowledged;
    }
  }

  public void remove(Link link) {
    if (followers.remove(find(link))) {
      covered = null;
    }
  }

  /** Whether anyone is spoken for by that child alone. */
  public boolean dependsOn(Link link) {
    BitSet only = coveredBy(link);
    for (Follower follower : followers) {
      if (follower.link != link) {
        only.andNot(follower.covered);
      }
    }
    return !only.isEmpty();
  }

  /** The members for whom one child speaks. */
  public BitSet coveredBy(Link link) {
    Follower follower = find(link);
    return follower == null ? new BitSet() : (BitSet) follower.covered.clone();
  }

  /** This member and all for whom its children speak. The set is shared, and never changed. */
  public BitSet covered() {
    if (covered == null) {
      covered = new BitSet(size);
      covered.set(me);
      for (Follower follower : followers) {
        covered.or(follower.covered);
      }
    }
    return covered;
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

  /**
   * Sends each child what it lacks and has room for, and returns whether there is more to send.
   * News of stability goes alone only where someone awaits it.
   */
  boolean feed(Log log, long stable) {
    boolean more = false;

    for (Follower follower : followers) {
      follower.sent = Math.max(follower.sent, log.start());
      boolean news = follower.toldStable < Math.min(stable, follower.awaited);
      for (int room = follower.link.room(); room > 0 && (news || follower.sent < log.end()); ) {
        long after = Math.min(follower.sent, log.end());
        List<Entry> batch = log.batch(after, log.end());
        byte[] frame = frames.get(after);
        if (frame == null) {
          frame = Codec.encode(new Ordered(view, after + 1, stable, batch));
          frames.put(after, frame);
        }
        follower.link.send(frame, Urgency.MESSAGES);
        for (int i = 0; i < batch.size(); i++) {
          follower.sent++;
          if (follower.covered.get(batch.get(i).sender())) {
            follower.awaited = follower.sent;
          }
        }
        follower.toldStable = stable;
        news = false;
        room -= frame.length;
        more |= room <= 0;
      }
    }
    frames.clear();
    return more;
  }

  private @Nullable Follower find(Link link) {
    for (Follower follower : followers) {
      if (follower.link == link) {
        return follower;
      }
    }
    return null;
  }
}
