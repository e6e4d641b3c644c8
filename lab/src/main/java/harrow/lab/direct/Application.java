package harrow.lab.direct;

import harrow.lab.plan.Plan;
import harrow.lab.record.NodeRecord;
import harrow.lab.record.Outcome;
import harrow.lab.record.Promise;
import harrow.lab.record.Recorder;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.Stamp;
import harrow.lab.record.ViewNotice;
import harrow.lab.record.Violations;
import harrow.lab.schedule.Chronicle;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The program on one node, over all the node's lives: it joins, sends, resends and rejoins, and
 * records what it reads. Each has its own lock, so different nodes may be read on different
 * threads. Whatever is read between a crash and the next {@link #attached} is ignored.
 */
public final class Application {
  /** A slow client hears so after the rest of its buffer, and a leave of up to 5 s. */
  private static final long LATELY_US = 10_000_000;

  private final Plan plan;
  private final Rosters rosters;
  private final Chronicle chronicle;
  private final int node;
  private final long statusDelayUs;
  private final Map<String, Seat> seats = new LinkedHashMap<>();
  private final CalmDeliveries calmDeliveries = new CalmDeliveries();
  private final CounterReadings readings = new CounterReadings();
  private final Violations violations = Violations.none();
  private final Map<Long, String> groupsByLeaf = new HashMap<>();
  private @Nullable Connection connection;
  private boolean measuring;
  private boolean timeIsUp;
  private boolean takesOutcomes = true;
  private long behindUntilUs = Long.MIN_VALUE;
  private int statusesOwed;

  /** How many of them must come before all has been read that the node had queued at the mark. */
  private int statusesToMark;

  private long statusDueUs = Long.MAX_VALUE;
  private int peers;

  Application(Plan plan, Rosters rosters, Chronicle chronicle, int node, long statusDelayUs) {
    this.plan = plan;
    this.rosters = rosters;
    this.chronicle = chronicle;
    this.node = node;
    this.statusDelayUs = statusDelayUs;
  }

  /** The node has accepted a client. */
  public synchronized void attached(long nowUs, Connection next) {
    connection = next;
    seats.values().forEach(seat -> seat.attach(nowUs, next));
  }

  public synchronized void view(long nowUs, String group, ViewNotice notice) {
    Seat seat = reading(nowUs, group);
    if (seat != null) {
      seat.view(nowUs, notice);
      checkLeaf(nowUs, group, notice);
      if (measuring) {
        statusDueUs = Math.min(statusDueUs, nowUs + statusDelayUs);
        askIfDue(nowUs);
      }
    }
  }

  public synchronized void rekeying(long nowUs, String group) {
    Seat seat = reading(nowUs, group);
    if (seat != null) {
      seat.recorder.rekeying(nowUs);
    }
  }

  /** The payload is not kept. */
  public synchronized void message(
      long nowUs, String group, String view, long seq, String from, byte[] payload) {
    Seat seat = reading(nowUs, group);
    if (seat != null) {
      Optional<Stamp> stamp = seat.recorder.message(nowUs, view, seq, from, payload);
      if (stamp.isPresent()) {
        calmDeliveries.add(nowUs, seat.history, stamp.get().dueUs());
        if (stamp.get().node() == node) {
          seat.outbox.ordered(nowUs, stamp.get().serial());
        }
      }
    }
  }

  /** A kept message, live or late. It is from a member, or from a device. */
  public synchronized void kept(
      long nowUs, String group, String from, boolean proved, boolean late, byte[] payload) {
    Seat seat = reading(nowUs, group);
    if (seat != null) {
      seat.recorder.kept(nowUs, from.split("/", 2)[0], proved, late, payload);
    }
  }

  public synchronized void outcome(long nowUs, String group, long ref, Outcome outcome) {
    Seat seat = reading(nowUs, group);
    if (seat != null && takesOutcomes && seat.recorder.outcome(nowUs, ref, outcome)) {
      seat.outbox.outcome(nowUs, ref, outcome);
    }
  }

  public synchronized void left(long nowUs, String group, String reason, boolean confirmed) {
    Seat seat = reading(nowUs, group);
    if (seat != null && !timeIsUp) {
      seat.left(nowUs, reason, confirmed, nowUs < behindUntilUs);
    }
  }

  /** The stage has been leaving this node's events unread for so long that the node may object. */
  public synchronized void fellBehind(long nowUs) {
    behindUntilUs = nowUs + LATELY_US;
  }

  public synchronized void status(Map<String, Long> counters, int peerCount) {
    statusesOwed = Math.max(0, statusesOwed - 1);
    statusesToMark = Math.max(0, statusesToMark - 1);
    if (connection != null && measuring) {
      readings.read(counters);
      peers = peerCount > 0 ? peerCount : peers;
    }
  }

  public synchronized void error(long nowUs, String reason) {
    if (connection != null && seats.values().stream().noneMatch(Seat::expectsErrors)) {
      violations.add(Promise.CLIENT_API, nowUs, name() + " got the error \"" + reason + "\"");
    }
  }

  /** No member of the lab lies, so an objection means that honest members had different orders. */
  public synchronized void forgery(long nowUs, String view) {
    violations.add(Promise.ONE_ORDER, nowUs, name() + " heard an objection to view " + view);
  }

  /** Only the simulator can see this, since it takes what the node knew as it sealed. */
  public synchronized void sealedWrongly(long nowUs, String how) {
    violations.add(Promise.HELD_OR_REFUSED, nowUs, name() + " " + how);
  }

  /** The node ended by itself, or could not start. */
  public synchronized void failed(long nowUs, String how) {
    violations.add(Promise.NODE_FAILURE, nowUs, name() + ": " + how);
    crashed(nowUs);
  }

  /** Sends a message of the traffic, unless the node has just stopped being a member. */
  public synchronized void offer(long nowUs, Arrival arrival) {
    Seat seat = seat(arrival.group());
    if (seat.ready()) {
      seat.outbox.offer(nowUs, arrival);
    }
  }

  synchronized boolean ready(int group) {
    return seat(group).ready();
  }

  synchronized Optional<Recorder.Current> current(int group) {
    return seat(group).recorder.current();
  }

  synchronized void want(long nowUs, int group, boolean member) {
    seat(group).want(nowUs, member);
  }

  synchronized void stalled() {
    seats.values().forEach(Seat::stalled);
  }

  synchronized void crashed(long nowUs) {
    connection = null;
    statusesOwed = 0;
    statusesToMark = 0;
    seats.values().forEach(seat -> seat.crashed(nowUs));
    if (measuring) {
      readings.restart();
    }
  }

  /** Reads the counters now. The first call marks time 0. */
  synchronized void measure(long nowUs) {
    measuring = true;
    statusDueUs = nowUs;
    ask(true);
  }

  synchronized void tick(long nowUs) {
    seats.values().forEach(seat -> seat.outbox.tick(nowUs));
    askIfDue(nowUs);
  }

  /** A run must not end in a rekey, or the judge could not tell whether that would have ended. */
  synchronized boolean idle() {
    return seats.values().stream().allMatch(seat -> seat.outbox.idle() && !seat.isRekeying());
  }

  /** Nothing is sent or confirmed after this, and no leave ends. All else is still recorded. */
  synchronized void callTime(boolean reading) {
    timeIsUp = true;
    seats.values().forEach(seat -> seat.giveUp(reading));
  }

  synchronized int openSends() {
    return seats.values().stream().mapToInt(seat -> seat.recorder.openSends()).sum();
  }

  synchronized boolean hasSendOpenSince(long timeUs) {
    return seats.values().stream().anyMatch(seat -> seat.recorder.hasSendOpenSince(timeUs));
  }

  synchronized void ignoreOutcomes() {
    takesOutcomes = false;
  }

  /** Asks for the status, since its answer queues behind all that the node has to tell. */
  synchronized void mark(long nowUs) {
    statusDueUs = nowUs;
    ask(true);
    statusesToMark = statusesOwed;
  }

  synchronized boolean hasReadToMark() {
    return statusesToMark == 0;
  }

  synchronized NodeRecord finish(long nowUs, boolean reading, Consumer<SeatRecord> records) {
    connection = null;
    boolean cutShort = reading && !hasReadToMark();
    if (cutShort && nowUs < behindUntilUs) {
      violations.add(Promise.LAB_FELL_BEHIND, nowUs, name() + " was not read to the end");
    } else if (cutShort) {
      violations.add(Promise.CLIENT_API, nowUs, name() + " never gave its status");
    }
    seats.values().forEach(seat -> records.accept(seat.finish(reading && !cutShort)));
    return new NodeRecord(
        calmDeliveries.finish(), readings.cost(), readings.totals(), peers, violations);
  }

  /** Groups are judged apart, so only here can one leaf be seen in two of them. */
  private void checkLeaf(long nowUs, String group, ViewNotice notice) {
    if (notice.audit() != null) {
      String first = groupsByLeaf.computeIfAbsent(notice.audit().leaf(), _ -> group);
      if (!first.equals(group)) {
        violations.add(
            Promise.ONE_KEY,
            nowUs,
            "%s: in view %s, %s used a leaf that it had used in %s"
                .formatted(group, notice.view(), notice.me(), first));
      }
    }
  }

  private void askIfDue(long nowUs) {
    if (statusDueUs <= nowUs) {
      ask(false);
    }
  }

  /** A list of a thousand peers after every view would cost the node more than the view. */
  private void ask(boolean withPeers) {
    if (connection != null) {
      statusDueUs = Long.MAX_VALUE;
      statusesOwed++;
      connection.status(withPeers);
    }
  }

  private @Nullable Seat reading(long nowUs, String group) {
    if (connection == null) {
      return null;
    }
    Seat seat = seats.get(group);
    if (seat == null) {
      violations.add(
          Promise.ONLY_MEMBERS, nowUs, name() + " heard of " + group + ", which it never joined");
    }
    return seat;
  }

  private Seat seat(int group) {
    String name = plan.groups().get(group).name();
    Seat seat = seats.get(name);
    if (seat == null) {
      seat = new Seat(plan, rosters, chronicle.of(group), node, group);
      seats.put(name, seat);
      if (connection != null) {
        seat.attach(0, connection);
      }
    }
    return seat;
  }

  private String name() {
    return plan.nodes().get(node).name();
  }
}
