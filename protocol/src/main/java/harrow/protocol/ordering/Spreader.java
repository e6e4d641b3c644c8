package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Unreachable;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Urgency;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends a view's order down to a member's children, as fast as their links and the uplink take it
 * (O10). What a courier was given is sent again only on evidence that it was lost, and never for
 * being late: lateness must not add load.
 */
final class Spreader {
  /** What a copy costs beyond its frame: its packet's headers, and those of the link's receipt. */
  private static final int PACKET_BYTES = 64;

  /** A batch for far children is what all their copies take in this time, but fills a packet. */
  private static final long BATCH_US = Promised.FADE_US / 2;

  private static final int MIN_BATCH_WEIGHT = 400;

  /** Of what a child has yet to be sent, no more than this is weighed in a poll. */
  private static final int LOOKAHEAD_WEIGHT = 24 << 10;

  /** Should a courier fail and not say so, this long without any progress is the evidence. */
  private static final long STALLED_US = Promised.SPLIT_US / 2;

  /** On a full uplink it may only be late. But other groups can keep the uplink full for ever. */
  private static final long BUSY_STALLED_US = 3 * Promised.HEAL_US;

  /**
   * A child is told what is stable once that frees this much of its log. So much for each of a
   * node's groups is less than its ration (O9).
   */
  private static final long TRIM_WEIGHT = 16 << 10;

  private final Agenda agenda;
  private final Links links;
  private final long view;
  private final Log log;
  private final Followers followers;
  private final List<Follower> level = new ArrayList<>();
  private long stable;
  private long limit;
  private long end;
  private boolean hurried;
  private long spreadUs = Agenda.LONG_AGO;

  private record Batch(int count, byte[] frame) {}

  Spreader(Agenda agenda, Links links, long view, Log log, Followers followers) {
    this.agenda = agenda;
    this.links = links;
    this.view = view;
    this.log = log;
    this.followers = followers;
  }

  void onUnreachable(Link from, Unreachable news) {
    if (followers.find(from) instanceof Follower courier) {
      courier.unreachable = news.places();
      courier.recallErrands(other -> news.places().get(other.place));
    }
  }

  /** A child's own messages take its uplink as errands do, so a busy sender is given fewer. */
  void onSubmitted(Link from, int weight) {
    if (from.isFar() && followers.find(from) instanceof Follower child) {
      child.busyUntilUs =
          Math.max(child.busyUntilUs, agenda.nowUs())
              + Broadcast.timeUs(weight + PACKET_BYTES, from.peerRate());
    }
  }

  /**
   * How much more the sequencer should number. What cannot be sent yet is better left waiting.
   *
   * @param keepsUp whether the group has been carrying all that is offered. A child that is cut off
   *     then holds nobody back, or the others would meet a verdict's worth of messages in the flush
   */
  long appetite(boolean keepsUp) {
    long most = appetiteOfUplink();
    for (Follower follower : followers.all()) {
      if (follower.link.isFar() && !(keepsUp && follower.link.seemsCut())) {
        most = Math.min(most, appetiteOf(follower));
      }
    }
    return most;
  }

  private long appetiteOfUplink() {
    long most = Long.MAX_VALUE;
    for (Follower follower : followers.all()) {
      if (follower.link.isFar() && !follower.link.isSuspect()) {
        if (follower.sent >= log.end() || roomFor(follower) == 0) {
          // On a thin uplink, what comes within one gap shares its packets and their receipts.
          return agenda.due(spreadUs + links.gapUs()) ? links.budget().room(links.gapUs()) : 0;
        }
        most = 0;
      }
    }
    return most;
  }

  /**
   * A link that has slowed is full long before the pace of stability shows it. It is suspected off
   * and on, so only a child that was keeping up is taken for cut off, and not waited for.
   */
  private long appetiteOf(Follower follower) {
    follower.overrun = isOverrun(follower);
    if (follower.overrun) {
      return 0;
    } else if (follower.link.isSuspect() && !follower.outrun && !follower.link.wasLatelyOverrun()) {
      return Long.MAX_VALUE;
    }
    long unsent = Math.min(log.weightAfter(follower.sent), LOOKAHEAD_WEIGHT);
    follower.outrun = unsent > 0 && (follower.outrun || unsent >= Log.BATCH_WEIGHT);
    return (long) roomFor(follower) + Log.BATCH_WEIGHT - unsent;
  }

  /**
   * A link ceases to look overrun once it takes its chunks for lost, but they have yet to cross.
   */
  private boolean lacksMuch(Follower follower) {
    return log.weightAfter(follower.acknowledged()) >= Payload.MAX_BYTES;
  }

  private boolean isOverrun(Follower follower) {
    Link link = follower.link;
    follower.overrunUs = link.isOverrun() ? agenda.nowUs() : follower.overrunUs;
    // What couriers were given is not in flight on this link, but may meet the same bottleneck.
    boolean bypassed = follower.entrusted > follower.acknowledged() && link.wasLatelyOverrun();
    // The first late receipts make the link more patient, by up to the jitter that it allows.
    return agenda.nowUs() - follower.overrunUs < PathEstimator.JITTER_US
        || (((follower.overrun && hasDeepQueue(link)) || (bypassed && queuesLong(link)))
            && lacksMuch(follower));
  }

  /** Mere loss makes receipts overdue too, and a long path must be kept full through that. */
  private static boolean hasDeepQueue(Link link) {
    return link.longRttUs() > link.minRttUs() + Promised.LONGEST_RTT_US + Promised.FADE_US;
  }

  /** No window holds couriers back, so less of a queue must stop them. */
  private static boolean queuesLong(Link link) {
    return link.longRttUs() > link.minRttUs() + Promised.FADE_US;
  }

  /** The least of the known rates of this uplink and the far children's, in bytes a second. */
  double narrowestRate() {
    double rate = links.budget().knownRate();
    for (Follower follower : followers.all()) {
      rate = follower.link.isFar() ? Math.min(rate, follower.link.peerRate()) : rate;
    }
    return rate;
  }

  /** A known rate is half of what an uplink has been measured at (L18). */
  static boolean isAmple(double knownRate) {
    return new UplinkRate(2 * knownRate, UplinkRate.Source.MEASURED).isAmple();
  }

  boolean isUplinkLimited() {
    return links.budget().controller.isLimited();
  }

  boolean isUplinkAmple() {
    return links.budget().uplinkRate().isAmple();
  }

  boolean isUplinkFull() {
    return links.budget().isFull();
  }

  /** Sends each child what it lacks up to that position, and returns whether more is waiting. */
  boolean feed(long upTo, long stableNow, long limitNow, boolean hurriedNow) {
    limit = limitNow;
    hurried = hurriedNow;
    end = Math.min(upTo, log.end());
    stable = stableNow;
    for (Follower follower : followers.all()) {
      follower.adoptedAt = follower.adoptedAt < 0 ? log.end() : follower.adoptedAt;
      reviewErrands(follower);
    }
    boolean behind = feedNear();

    while (behind && findLevel()) {
      spreadToLevel();
    }
    behind = false;
    for (Follower follower : followers.all()) {
      behind |= follower.sent < end;
      if (lacksMoreThanBulk(follower)) {
        follower.link.claimRoom();
      }
      tell(follower);
      if (follower.acknowledged() < follower.sent) {
        follower.link.expect();
      }
    }
    return behind;
  }

  /** Returns whether any child still lacks something. Children that lack the same share a frame. */
  private boolean feedNear() {
    boolean behind = false;
    Map<Long, Batch> made = new HashMap<>();
    for (Follower follower : followers.all()) {
      follower.sent = Math.max(follower.sent, log.start());
      while (follower.sent < end && !follower.link.isFar() && isHungry(follower)) {
        Batch batch = made.computeIfAbsent(follower.sent, this::batchAfter);
        send(follower, batch.count, batch.frame);
      }
      behind |= follower.sent < end;
    }
    return behind;
  }

  private Batch batchAfter(long after) {
    List<Entry> entries = log.batch(after, end);
    return new Batch(entries.size(), encode(after, entries));
  }

  /** O14: a message that is numbered and waits for the link still goes before others' bulk. */
  private boolean lacksMoreThanBulk(Follower follower) {
    return follower.sent < end
        && follower.link.isFar()
        && !follower.link.isSuspect()
        && log.batch(follower.sent, end, LOOKAHEAD_WEIGHT).stream()
            .anyMatch(entry -> entry.priority() != Priority.BULK);
  }

  private void reviewErrands(Follower follower) {
    follower.forgetErrandsUpTo(stable);
    if (follower.hasErrands() && follower.link.isSuspect()) {
      follower.recallErrands(_ -> true);
      follower.forgetErrandsUpTo(Long.MAX_VALUE);
    }

    if (follower.acknowledged() >= follower.entrusted) {
      follower.acknowledgedUs = agenda.nowUs();
    } else if (agenda.due(follower.acknowledgedUs + STALLED_US + 2 * follower.link.longRttUs())
        && (links.budget().hasSpare() || agenda.due(follower.acknowledgedUs + BUSY_STALLED_US))) {
      follower.sent = follower.entrusted = follower.acknowledged();
    }
  }

  private boolean isHungry(Follower follower) {
    return follower.sent < end && !follower.link.isSuspect() && roomFor(follower) > 0;
  }

  private int roomFor(Follower follower) {
    return follower.link.room(isHurried(follower));
  }

  private boolean isHurried(Follower follower) {
    return hurried || follower.sent < follower.adoptedAt;
  }

  /** Gathers the far children that are furthest behind, of whom at least one can be sent to. */
  private boolean findLevel() {
    long after = Long.MAX_VALUE;
    for (Follower follower : followers.all()) {
      after = follower.link.isFar() && isHungry(follower) ? Math.min(after, follower.sent) : after;
    }
    level.clear();
    for (Follower follower : followers.all()) {
      if (follower.sent == after && follower.link.isFar() && !follower.link.isSuspect()) {
        level.add(isHungry(follower) ? 0 : level.size(), follower);
      }
    }
    level.subList(Math.min(level.size(), Shared.MAX_ONWARD), level.size()).clear();
    return !level.isEmpty();
  }

  /** Sends one batch. It stops where other children are, so that they join up. */
  private void spreadToLevel() {
    long after = level.getFirst().sent;
    long upTo = end;
    spreadUs = agenda.nowUs();
    for (Follower follower : followers.all()) {
      upTo = follower.sent > after ? Math.min(upTo, follower.sent) : upTo;
    }
    double rate = links.budget().knownRate();
    long weight = (long) (rate * BATCH_US / SECOND / level.size());
    List<Entry> batch =
        log.batch(after, upTo, Math.clamp(weight, MIN_BATCH_WEIGHT, Log.BATCH_WEIGHT));
    byte[] frame = encode(after, batch);
    int bytes = frame.length + PACKET_BYTES;
    long backlogUs = links.budget().backlogUs();
    if (backlogUs + level.size() * Broadcast.timeUs(bytes, rate) < Broadcast.HANDLING_US) {
      level.removeIf(each -> !isHungry(each));
      for (Follower each : level) {
        send(each, batch.size(), frame);
      }
      return;
    }
    forgiveCouriers();
    List<Broadcast.Child> children = level.stream().map(this::describe).toList();
    for (Broadcast.Share share : Broadcast.plan(children, bytes, backlogUs, rate)) {
      Follower courier = followerAt(share.courier.place());
      send(
          courier,
          batch.size(),
          share.onward.isEmpty() ? frame : entrust(courier, share, after, batch));
    }
  }

  /** Known rates are cautious, so under load every courier falls behind. Only the order matters. */
  private void forgiveCouriers() {
    long leastUs = level.stream().mapToLong(follower -> follower.busyUntilUs).min().orElseThrow();
    long excessUs = leastUs - agenda.nowUs() - Promised.FADE_US;
    if (excessUs > 0) {
      followers.all().forEach(follower -> follower.busyUntilUs -= excessUs);
    }
  }

  private Broadcast.Child describe(Follower follower) {
    long hopUs = follower.link.minRttUs() / 2 + Broadcast.HANDLING_US;
    long busyUs = Math.max(0, follower.busyUntilUs - agenda.nowUs());
    return new Broadcast.Child(
        follower.place,
        isHungry(follower),
        hopUs + busyUs,
        follower.link.peerRate(),
        follower.unreachable,
        followers.mayBeBehindNat(follower) && !links.relays().isAnyUp());
  }

  private byte[] entrust(Follower courier, Broadcast.Share share, long after, List<Entry> batch) {
    List<Follower> onward = new ArrayList<>();
    BitSet places = new BitSet();
    for (Broadcast.Child child : share.onward) {
      Follower follower = followerAt(child.place());
      follower.sent += batch.size();
      follower.entrusted = Math.max(follower.entrusted, follower.sent);
      onward.add(follower);
      places.set(child.place());
    }
    courier.addErrand(new Follower.Errand(after, after + batch.size(), onward));
    courier.busyUntilUs =
        agenda.nowUs() + share.doneUs - courier.link.minRttUs() / 2 - Broadcast.HANDLING_US;
    return Codec.encode(new Shared(new Ordered(view, after + 1, stable, limit, batch), places));
  }

  private Follower followerAt(int place) {
    return level.stream().filter(follower -> follower.place == place).findAny().orElseThrow();
  }

  private byte[] encode(long after, List<Entry> batch) {
    return Codec.encode(new Ordered(view, after + 1, stable, limit, batch));
  }

  private void send(Follower follower, int count, byte[] frame) {
    follower.link.send(frame, Urgency.MESSAGES);
    if (isHurried(follower)) {
      follower.link.hurry();
    }
    follower.sent += count;
    noteTold(follower);
  }

  /** News of stability goes alone only when the view has settled, or it frees memory. */
  private void tell(Follower follower) {
    // The end of a burst is told too, however little of it is left.
    long since = log.weight() == 0 ? follower.emptiedFreed : follower.toldFreed;
    boolean untrimmed = log.freed() - since > TRIM_WEIGHT;
    if (follower.toldStable < (untrimmed ? stable : Math.min(stable, 0))) {
      new Ordered(view, 0, stable, limit, List.of()).postTo(follower.link);
      noteTold(follower);
    }
  }

  private void noteTold(Follower follower) {
    follower.toldStable = stable;
    follower.toldFreed = log.freed();
    follower.emptiedFreed = log.weight() == 0 ? log.freed() : follower.emptiedFreed;
  }
}
