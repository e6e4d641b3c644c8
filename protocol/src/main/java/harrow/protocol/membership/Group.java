package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Vetting;
import harrow.protocol.ordering.Outbox;
import harrow.protocol.ordering.View;
import harrow.protocol.register.Belongings;
import harrow.protocol.register.Registrar;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One membership of one group, from its join to the end of its leave. */
public final class Group {
  /** A leaver waits this long for the outcomes of its sends. */
  private static final long DRAIN_US = 800 * MS;

  private static final long LEAVE_US = 5 * SECOND;

  /**
   * The tree is looked over this often even if nothing has happened, to keep its links watched. All
   * groups do so in the same poll, since the services have a turn after each such poll.
   */
  private static final long STEER_US = 250 * MS;

  /** A badly starved node would do that in every poll. This is half of a watch's lease. */
  private static final long STARVED_STEER_US = 3 * STEER_US;

  private final Station station;
  private final Belongings belongings;
  private final Links links;
  private final Vetting vetting;
  private final String name;
  private final Views views;
  private final Outbox outbox;
  private final Seat seat;
  private final Observer observer;
  private long steerUs = LONG_AGO;

  /** From when it is looked over. That is no reason for a poll. */
  private long reviewUs = LONG_AGO;

  private long credentialsSeen;
  private long passUs = NEVER;

  /** Whether it waits for room, which any input may bring. */
  private boolean blocked;

  /** Whether frames have come that need no more of a turn than an acknowledgement. */
  private boolean acknowledges;

  /** What the last whole turn found. Nothing changes it without asking for another. */
  private boolean holdsSends;

  private long spanUs;
  private int children;
  private int descendants;
  private long leaveUs = NEVER;
  private long leftByUs = NEVER;
  private String leaveReason = "";
  private @Nullable View lastHeard;
  private long heardUpTo;
  private @Nullable Departure departure;

  /** A node that knows no peers need not look for the group before it makes a view of one. */
  public Group(
      Station station,
      Links links,
      Vetting vetting,
      Registrar registrar,
      String name,
      boolean wantsSignatures,
      boolean knowsPeers,
      Observer observer) {
    this.station = station;
    belongings = new Belongings(station, registrar, name);
    this.links = links;
    this.vetting = vetting;
    this.name = name;
    this.observer = observer;

    outbox = new Outbox(station, name);
    views =
        new Views(
            new View.Context(station, links, links::answeredSince, name),
            registrar.lastMembership(name),
            this::missingFrom,
            outbox);
    seat = new Seat(station, links, vetting, registrar, name, views, wantsSignatures, knowsPeers);
  }

  /** What a node that is not a member says to one that takes it for one. */
  public static void turnAway(Channel from, Frame.ForGroup frame) {
    if (frame instanceof TreeFrame.Hello
        || frame instanceof TreeFrame.Attach
        || frame instanceof TreeFrame.Lead
        || frame instanceof RollCallFrame.Call) {
      new Absent(frame.group()).sendTo(from);
    } else if (frame instanceof LeaveFrame.Gone gone) {
      // It names the view, so that it cannot be taken for an answer to any later leave.
      new LeaveFrame.Released(gone.group(), gone.view()).sendTo(from);
    } else if (frame instanceof LeaveFrame other) {
      StopEchoes.turnAway(from, other);
    }
  }

  public void receive(Link from, Frame.ForGroup frame) {
    steerUs = LONG_AGO;
    if (frame instanceof LeaveFrame leaveFrame) {
      seat.echoes.receive(from, leaveFrame);
    }
    if (departure != null) {
      departure.receive(from, frame);
    } else {
      observe(view -> observer.onFrame(view, from, frame));
      seat.receive(from, frame);
    }
  }

  /** Returns whether the frame was for a view of this group. */
  public boolean receive(Link from, StreamFrame frame) {
    boolean ours = departure == null && seat.receive(from, frame);
    if (ours && !holdsSends && !seat.needsPass()) {
      acknowledges = true;
    } else if (ours) {
      passUs = LONG_AGO;
      steerUs = seat.isFlushing() ? LONG_AGO : steerUs;
    }

    return ours;
  }

  /** No group knows that view, but it may be the one that this group is about to install. */
  public void keepEarly(Link from, StreamFrame.Ordered run) {
    if (departure == null && from.mayJoin(name)) {
      seat.keepEarly(from, run);
    }
  }

  public void onReset(Link link) {
    seat.echoes.onReset(link);
    if (departure == null) {
      observe(view -> observer.onReset(view, link));
      seat.onReset(link);
    } else {
      departure.onReset(link);
    }
  }

  public void onAnswer(Link link) {
    if (departure == null) {
      seat.onAnswer(link);
    }
  }

  /** That node may be a member, and in another tree. */
  public void greet(Link link) {
    if (departure == null) {
      seat.greet(link);
    }
  }

  /** That node has claimed to head a tree of this group. */
  public void onClaim(String node) {
    if (views.open() != null && !lists(node)) {
      seat.onRival(node);
    }
  }

  /** Another device of this node's name seems to head a tree of this group. */
  public void onTwin(Contact twin) {
    if (departure == null) {
      seat.onTwin(twin);
    }
  }

  public void onRevocation() {
    steerUs = LONG_AGO;
    if (departure == null) {
      seat.onRevocation();
    }
  }

  public void send(Send send) {
    passUs = LONG_AGO;
    if (leaveUs != NEVER) {
      outbox.refuse(send, "this node is leaving the group");
    } else {
      long sealed = station.counters.get(Counter.MESSAGES_SENT);
      views.sealAnew();
      views.endIfTooOld();
      outbox.offer(send, views.open());
      observeSealsSince(sealed);
    }
  }

  public void withdraw(long client) {
    passUs = LONG_AGO;
    long sealed = station.counters.get(Counter.MESSAGES_SENT);
    views.sealAnew();
    views.endIfTooOld();
    outbox.withdraw(client, views.open());
    observeSealsSince(sealed);
  }

  public void retract(long token) {
    passUs = LONG_AGO;
    outbox.retract(token);
  }

  public void throttle(boolean on) {
    passUs = LONG_AGO;
    views.throttle(on);
  }

  public void leave(String reason) {
    if (leaveUs == NEVER) {
      leaveUs = station.nowUs();
      leaveReason = reason;
      seat.prepareToLeave();
      lastHeard = views.open();
      heardUpTo = lastHeard == null ? 0 : lastHeard.delivered();
      views.throttle(false);
      if (lastHeard != null) {
        lastHeard.hurry();
      }
    }
  }

  /** A leave that is not confirmed by then ends unconfirmed. */
  public void endLeaveBy(long deadlineUs) {
    leftByUs = Math.min(leftByUs, deadlineUs);
  }

  /** O9: counts the memory that it holds. If that ends its view, its next turn is due. */
  public void ration() {
    if (departure == null && seat.ration()) {
      steerUs = LONG_AGO;
    }
  }

  /** Whether it needs a turn in this poll. If not, there will be a poll when it does. */
  public boolean isDue() {
    return hasWork() || acknowledges;
  }

  /** Whether it lacked something that all groups share at its last poll, and will try again. */
  public boolean isBlocked() {
    return blocked;
  }

  private boolean hasWork() {
    return mustSteer() || blocked || station.agenda.due(passUs);
  }

  /** Whether that turn must look the tree and the view over. Most only pass messages on. */
  public boolean mustSteer() {
    return links.isStirred()
        || leaveUs != NEVER
        || credentialsSeen != station.credentials.arrivals()
        || station.nowUs() >= reviewUs
        || station.agenda.due(steerUs);
  }

  /** Returns false once the membership is over. */
  public boolean poll() {
    boolean lives = true;
    int retries = station.agenda.retries();
    if (hasWork()) {
      lives = work();
      holdsSends = outbox.mayHold();
      spanUs = seat.spanUs();
    } else {
      seat.acknowledge();
    }
    acknowledges = false;
    blocked = station.agenda.retries() > retries;
    station.agenda.onGroupTurn(spanUs, children, descendants);
    return lives;
  }

  private boolean work() {
    Agenda agenda = station.agenda;
    if (views.open() instanceof View open && open.isSpoilt()) {
      ration();
    }
    boolean steers = mustSteer();
    boolean lives = true;
    agenda.beginTurn();
    if (steers) {
      credentialsSeen = station.credentials.arrivals();

      passUs = NEVER;
      lives = pollAll();
      children = seat.childCount();
      descendants = seat.descendants();
      steerUs = agenda.turnDueUs();
      long gapUs = agenda.level().starvation() > 1 ? STARVED_STEER_US : STEER_US;
      reviewUs = (Math.floorDiv(agenda.nowUs(), gapUs) + 1) * gapUs;
    } else {
      releaseHeld();
      seat.pass();
      passUs = agenda.turnDueUs();
    }

    return lives;
  }

  /** Whether a view change is under way or near, so that every millisecond counts. */
  public boolean isChanging() {
    return views.open() == null || seat.awaitsView();
  }

  /** Whether it has an open view that every member is known to have installed. */
  public boolean isSettled() {
    return views.open() instanceof View open && open.isSettled();
  }

  /** The longest round trip known in its tree, queues aside. */
  public long reachUs() {
    return seat.reachUs();
  }

  private boolean pollAll() {
    if (departure == null) {
      seat.steer();
      releaseHeld();
      seat.relay();
      if (leaveUs == NEVER || !isDrained()) {
        seat.echoes.poll(seat.isFlushing());
        return true;
      }
      outbox.refuseAll("this node left the group first");
      StopEcho echo = views.current() instanceof View view ? seat.echoes.onLeaving(view) : null;
      List<Link> neighbours = seat.vacate();
      views.close();
      View last = views.current();
      if (last == null || echo == null) {
        neighbours.forEach(new Absent(name)::sendTo);
        return end(!seat.mayBeListed());
      }
      departure = new Departure(links, name, last, echo, views.departed(), seat.mayBeListedLater());
      departure.offer(seat.echoes.leavesFrom(last.roster()));
      departure.tell(neighbours, views.signedLeaves());
    }
    seat.echoes.poll(false);
    boolean confirmed = departure.poll();
    boolean isOver =
        (confirmed && departure.mayGo(seat.echoes.isIdle()))
            || station.agenda.due(Math.min(leaveUs + LEAVE_US, leftByUs));
    return !isOver || end(confirmed);
  }

  private void releaseHeld() {
    long sealed = station.counters.get(Counter.MESSAGES_SENT);
    views.sealAnew();
    views.endIfTooOld();
    outbox.poll(views.open());
    observeSealsSince(sealed);
  }

  private void observeSealsSince(long sealed) {
    if (station.counters.get(Counter.MESSAGES_SENT) > sealed) {
      observe(observer::onSealed);
    }
  }

  private void observe(Consumer<View> tell) {
    View view = views.current();
    if (view != null) {
      tell.accept(view);
    }
  }

  private boolean isDrained() {
    // What it had delivered when asked to leave should not be reported as having missed it.
    boolean owes =
        lastHeard != null && lastHeard == views.open() && lastHeard.acknowledged() < heardUpTo;
    boolean busy = owes || seat.isRekeying() || views.hasPendingSends();
    return !busy || seat.isCalled() || station.agenda.due(leaveUs + drainUs());
  }

  /** Slow start may be carrying a long message. While it does, a leave can wait like a verdict. */
  private long drainUs() {
    // More than that would not finish anyway, and the flush needs the time.
    long stepUs =
        views.open() instanceof View open && open.pending().isOneMessageAtMost()
            ? open.pending().waitingSinceUs()
            : NEVER;
    long longestUs = Math.max(DRAIN_US, LEAVE_US / 2 - 3 * seat.spanUs());
    return stepUs == NEVER
        ? DRAIN_US
        : Math.clamp(stepUs - leaveUs + DRAIN_US, DRAIN_US, longestUs);
  }

  private boolean end(boolean confirmed) {
    seat.echoes.close();
    station.effects.emit(new Event.Left(name, leaveReason, confirmed));
    return false;
  }

  /** Whether the open view lists that node. */
  public boolean lists(String node) {
    View view = views.open();
    return view != null && view.roster().indexOf(node) >= 0;
  }

  /** Whether the peer has proved to be a member of the open view. */
  public boolean isInView(Link link) {
    if (!(views.open() instanceof View view) || !(link.credential() instanceof Credential proved)) {
      return false;
    }
    int index = view.roster().indexOf(link.name());
    return index >= 0
        && link.mayJoin(name)
        && view.roster().get(index).isProvedBy(proved, link.run());
  }

  /** The links to its parent and its children. */
  public List<Link> neighbours() {
    return seat.neighbours();
  }

  public Vetting vetting() {
    return vetting;
  }

  public String name() {
    return name;
  }

  /** Whether this member heads a tree, and so should be known to the directory. */
  public boolean isRoot() {
    return departure == null && seat.isRoot();
  }

  /** Those of its latest view, even if that has ended. */
  public List<Member> members() {
    return views.current() instanceof View view ? view.roster().members() : List.of();
  }

  public Belonging belonging() {
    return belongings.in(viewId(), members());
  }

  private Status.Absence missingFrom(View installed, List<Member> joiners, List<Member> left) {
    return seat.missingFrom(installed, joiners, left);
  }

  public Status.Absence absence() {
    return seat.absence();
  }

  /** The id of its latest view, or 0 before the first. */
  public long viewId() {
    return views.current() instanceof View view ? view.id() : 0;
  }

  public Status.Group status() {
    View view = views.current();
    String phase =
        leaveUs != NEVER
            ? "leaving"
            : view == null ? "joining" : views.open() == null ? "rekeying" : "open";
    Map<String, Address> addresses = new TreeMap<>();
    members().forEach(member -> addresses.put(member.name(), member.contact().address()));
    return new Status.Group(
        name,
        phase,
        view == null ? "" : view.label(),
        view == null ? "" : view.keyId(),
        view == null ? List.of() : Roster.labels(view.roster().members()),
        seat.absenceNow(),
        outbox.waiting(views.open()),
        outbox.obstacle(views.open()),
        seat.waitingFor(),
        seat.unlisted(),
        seat.bottleneck(),
        addresses);
  }
}
