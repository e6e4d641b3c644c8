package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Want;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The children that are in this member's view: what each was sent, and for whom it speaks. */
public final class Followers {
  /** More than this many ranges asked for at once are dropped, and asked for again. */
  private static final int MAX_WANTS = 256;

  /** When the order rests this long, those whom couriers serve are told where it stands. */
  private static final long REST_US = 200 * MS;

  private final Agenda agenda;
  private final long view;
  private final int me;
  private final Roster roster;
  private final List<Follower> followers = new ArrayList<>();
  private final Couriers couriers;
  private long dealtUs;

  /** Within one feed, the frames made so far, by the position before their first entry. */
  private final Map<Long, byte[]> frames = new HashMap<>();

  private @Nullable BitSet covered;

  Followers(Agenda agenda, long view, int me, Roster roster) {
    this.agenda = agenda;
    this.view = view;
    this.me = me;
    this.roster = roster;
    couriers = new Couriers(view);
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

  void want(Link link, Want want) {
    Follower follower = find(link);
    if (follower != null && follower.wants.size() < MAX_WANTS) {
      follower.wants.add(want);
    }
  }

  public void remove(Link link) {
    if (followers.remove(find(link))) {
      covered = null;
    }
  }

  /** Stops feeding a child, and returns how far the order had been sent to it. */
  public long release(Link link) {
    Follower follower = find(link);
    remove(link);
    return follower == null ? 0 : follower.sent;
  }

  /** Whether a child that was sent the install has yet to report. */
  public boolean areExpected() {
    for (Follower follower : followers) {
      if (follower.covered.isEmpty() && !follower.link.isFar()) {
        return true;
      }
    }
    return false;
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
      covered = new BitSet(roster.size());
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

  int farCount() {
    int count = 0;
    for (Follower follower : followers) {
      count += follower.link.isFar() ? 1 : 0;
    }
    return count;
  }

  /** O10: how much more weight the sequencer should number for them. */
  int appetite(Log log, Sharing sharing) {
    if (!sharing.isOn() || !sharing.isFrugal()) {
      return Integer.MAX_VALUE;
    }
    long dealt = log.start();
    for (Follower follower : followers) {
      dealt = follower.link.isFar() ? Math.max(dealt, follower.sent) : dealt;
    }
    return Couriers.appetite(log, dealt, sharing.weightPerSecond());
  }

  /** Sends each child what it lacks and has room for, and returns whether there is more to send. */
  boolean feed(Log log, long stable, Sharing sharing) {
    boolean shared = sharing.isOn();
    List<Follower> far = shared ? new ArrayList<>() : List.of();
    for (Follower follower : followers) {
      follower.sent = Math.max(follower.sent, log.start());
      follower.room = follower.link.room();
      repair(follower, log, stable);
      if (shared && follower.link.isFar()) {
        follower.link.economise();
        far.add(follower);
      } else {
        while (follower.room > 0 && follower.sent < log.end()) {
          sendNext(follower, log, stable);
        }
      }
    }
    frames.clear();
    if (shared && couriers.deal(far, log, stable, sharing.weightPerSecond(), agenda.nowUs())) {
      dealtUs = agenda.nowUs();
    }
    boolean more = false;
    for (Follower follower : followers) {
      more |= follower.sent < log.end() && follower.link.room() > 0;
      if (follower.room > 0 && hasNewsFor(follower, stable)) {
        tell(follower, stable);
      }
    }
    return more;
  }

  private void sendNext(Follower follower, Log log, long stable) {
    List<Entry> batch = log.batch(follower.sent, log.end());
    byte[] frame = frames.get(follower.sent);
    if (frame == null) {
      frame = Codec.encode(new Ordered(view, follower.sent + 1, stable, batch));
      frames.put(follower.sent, frame);
    }
    follower.link.send(frame, Urgency.MESSAGES);
    follower.room -= frame.length;
    follower.advance(batch);
    follower.told = follower.sent;
    follower.toldStable = stable;
  }

  private void repair(Follower follower, Log log, long stable) {
    while (follower.room > 0 && !follower.wants.isEmpty()) {
      Want want = follower.wants.remove();
      long after = Math.max(want.after(), log.start());
      long upTo = Math.min(want.upTo(), Math.min(follower.sent, log.end()));
      if (after < upTo) {
        List<Entry> batch = log.batch(after, upTo);
        new Ordered(view, after + 1, stable, batch).sendTo(follower.link);
        follower.room -= Entry.weightOf(batch);
        follower.wants.addFirst(new Want(view, after + batch.size(), upTo));
      }
    }
  }

  /** News of stability goes alone only where someone awaits it. */
  private boolean hasNewsFor(Follower follower, long stable) {
    return (follower.toldStable < Math.min(stable, follower.awaited) && follower.link.mayChatter())
        || (follower.told < follower.sent
            && follower.acknowledged < follower.sent
            && agenda.due(dealtUs + REST_US));
  }

  /** Tells those whom couriers serve how far the order goes, so that they know what to wait for. */
  void tellAll(long stable) {
    for (Follower follower : followers) {
      if (follower.told < follower.sent) {
        tell(follower, stable);
      }
    }
  }

  private void tell(Follower follower, long stable) {
    new Ordered(view, follower.sent + 1, stable, List.of()).sendTo(follower.link);
    follower.told = follower.sent;
    follower.toldStable = stable;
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
