package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Audit;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Digest;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.keytree.Witness;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Stability;
import harrow.protocol.station.Promised;
import harrow.protocol.station.SigningBudget;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One view's order at one member: numbers, relays, delivers and acknowledges (O1 to O6). */
public final class View {

  /** What a group's views have in common. */
  public record Context(
      Station station,
      Links links,
      Witnesses witnesses,
      String group,
      Admission admission,
      SigningBudget.Meter traffic,
      Objections objections) {
    public Context(Station station, Links links, Witnesses witnesses, String group) {
      this(
          station,
          links,
          witnesses,
          group,
          new Admission(station.agenda),
          station.signing.newMeter(),
          new Objections());
    }
  }

  /** What the sending and the delivering side of a view both work on. */
  record Parts(
      String label,
      Roster roster,
      int me,
      int openingMarkers,
      Log log,
      Signatures signatures,
      Envelopes envelopes,
      Dating dating,
      Pending pending,
      SendHold hold,
      Stability stability) {}

  private enum Stage {
    /** It is decided and relays, but the view before it has yet to reach its cut here. */
    COMING,
    DELIVERING,
    /** This member has answered a roll call (V3). A further call makes it deliver again. */
    ANSWERED,
    RETIRED
  }

  /** How near the view is to its end. It never goes back. */
  private enum Ending {
    NO,
    /** This member is leaving, so what the view carries has a deadline (L12). */
    SOON,
    /** The same, and no more is sent in it. */
    NOW
  }

  /**
   * A view's members have each other's credentials within two round trips, unless links are thin.
   */
  private static final long CREDENTIALS_US = 2 * Promised.LONGEST_RTT_US;

  static final int LABEL_BYTES = 16;

  private final Station station;
  private final long id;
  private final String label;
  private final Roster roster;
  private final Places places;
  private final int me;
  private final int sequencer;
  private final ViewKey key;
  private final long bornUs;
  private final Envelopes envelopes;
  private final Dating dating;
  private final Log log = new Log(0);
  private final Intake intake;
  private final Admission admission;
  private final Objections objections;

  private final Stability stability;
  private final Followers followers;
  private final Flow flow;
  private final Pending pending;
  private final Origination origination;
  private final Delivery delivery;
  private final SendHold hold;
  private final Attendance attendance;
  private final Silence silence;

  private Stage stage = Stage.COMING;
  private Ending ending = Ending.NO;
  private boolean throttled;

  private boolean owesEarlier;

  /** Whether this member had no children at its last poll, and nothing of its own under way. */
  private boolean listens;

  private boolean needsPoll;

  /**
   * It relays from the start, but delivers nothing before {@link #resume}.
   *
   * @param marked the members with whose markers its order begins (A5)
   * @param answeredUs when this member answered the call, without which no other could begin it
   */
  public View(
      Context context,
      Roster roster,
      int me,
      int sequencer,
      BitSet marked,
      ViewKey key,
      long answeredUs) {
    station = context.station;
    admission = context.admission;
    objections = context.objections;

    this.roster = roster;
    places = new Places(roster);
    this.me = me;
    this.sequencer = sequencer;
    this.key = key;
    silence = new Silence(station.agenda);
    hold = new SendHold(station.agenda);
    attendance = new Attendance(context, roster, places, me, answeredUs);
    id = new Reader(key.commitment()).id();
    label = HexFormat.of().formatHex(key.commitment(), 0, LABEL_BYTES);
    marked.stream().forEach(place -> log.append(Entry.marker(place, 0)));
    Signatures signatures = new Signatures(context, roster);
    envelopes = new Envelopes(signatures, key, roster.size(), me);
    dating = new Dating(station.agenda, answeredUs);
    stability =
        new Stability(
            new Stability.Scope(station, context.links, context.group, id, roster, me, sequencer),
            key.commitment(),
            position -> log.get(position).sender());
    followers = new Followers(station.agenda, roster, stability.subtree(), log.end());
    pending = new Pending(context, label);
    Parts parts =
        new Parts(
            label,
            roster,
            me,
            marked.cardinality(),
            log,
            signatures,
            envelopes,
            dating,
            pending,
            hold,
            stability);
    intake = new Intake(log);
    flow = new Flow(context, parts, id, followers, isSequencer());
    origination = new Origination(context, parts, marked.get(me), flow::submit);
    delivery = new Delivery(context, parts);
    bornUs = station.nowUs();
  }

  /** Takes a frame from a member of this view. Only a parent is believed on stability. */
  public void receive(Link from, StreamFrame frame, boolean fromParent) {
    int changes = stability.subtree().changes();
    boolean matters = true;

    switch (frame) {
      case StreamFrame.Ordered run -> {
        take(run, fromParent);
        matters = !(listens && fromParent && hasAcknowledgedAll());
      }
      case StreamFrame.Shared shared -> {
        if (fromParent) {
          flow.passOn(from, shared, isHurried());
        }
        take(shared.run(), fromParent);
      }
      case StreamFrame.Unreachable news -> flow.onUnreachable(from, news);
      case ReceiptFrame receipt -> {
        if (receipt instanceof ReceiptFrame.Ack ack) {
          matters = followers.onAck(from, ack);
        } else if (receipt instanceof ReceiptFrame.Totals totals && fromParent) {
          flow.setCongestedAbove(totals.congested());
        }
        stability.receive(from, placeOf(from), receipt, fromParent);
      }
      case StreamFrame.Resubmit request -> {
        if (fromParent) {
          askAgain(request.places());
        }
      }
      case StreamFrame.Submit submit -> {
        dating.onArrival();
        flow.submit(from, submit.entries());
      }
    }
    needsPoll |= matters || changes != stability.subtree().changes();
  }

  /** O9: what those senders have submitted was dropped, here or above. */
  private void askAgain(BitSet senders) {
    if (senders.get(me)) {
      resubmit();
    }
    flow.askAgain(senders);
  }

  private void take(StreamFrame.Ordered run, boolean fromParent) {
    if (!isSequencer() && stage != Stage.RETIRED && (fromParent || run.first() > log.end())) {
      flow.onLimit(run.limit());
    }
    if (!isSequencer() && !run.entries().isEmpty()) {
      makeRoom();
      intake.take(run.first(), run.entries());
      deliver();
    }
    if (fromParent) {
      stability.onStable(run.stable());
    }
    if (listens) {
      log.dropUpTo(stability.stable());
    } else if (isSettled()) {
      dating.onSettled();
    }
  }

  /** Entries have come. The sequencer's own bound shows how much before them must be stable. */
  private void makeRoom() {
    if (log.weight() > Sequencer.MAX_UNSTABLE_WEIGHT) {
      log.trim(stability.subtree().acknowledgedByMe());
      stability.onStable(log.start() > 0 ? log.start() : -1);
    }
    dating.onArrival();
  }

  /** O9: while memory is short, it takes no more for numbering. */
  public void shed(boolean isOverdrawn) {
    flow.shed(isOverdrawn);
  }

  /** O9: keeps nothing of a frame that its sender takes for delivered. An errand keeps nothing. */
  public void drop(Link from, StreamFrame frame, boolean fromParent) {
    intake.onDropped();
    if (frame instanceof StreamFrame.Shared shared && fromParent) {
      flow.passOn(from, shared, isHurried());
    }
  }

  /**
   * Whether this member cannot go on in it: it has dropped entries, or another has used its
   * counters.
   */
  public boolean isSpoilt() {
    return hasDropped() || pending.wasImpersonated();
  }

  /** V16: throws unless a member of this view has served them. They are then as good as any. */
  public void takeTail(long first, List<Entry> tagged) {
    List<Entry> entries = Tails.check(witness(), first, tagged);
    makeRoom();
    intake.takeTail(first, entries);
  }

  /** Of what flushes have added to the log. It stays there if they fail. */
  public int fetchedWeight() {
    return intake.fetchedWeight();
  }

  public boolean hasDropped() {
    return intake.hasDropped();
  }

  public void onReset(Link link) {
    flow.onReset(link);
  }

  void send(Outbox.Held send) {
    origination.send(send);
  }

  /** O13: a member may have departed. Nothing more is sealed unless all prove to be there. */
  public void holdSends() {
    hold.impose();
  }

  /** O19: whether the way to the sequencer is in doubt. */
  public void setCutOff(boolean on) {
    silence.set(on && stability.hasSlack());
  }

  Silence silence() {
    return silence;
  }

  /**
   * V22: takes over the messages that the sequencer of the view before is known not to have
   * numbered.
   */
  public void sealAnew(View old) {
    boolean hasNewcomers = old.roster.placesOf(roster.members()).cardinality() < roster.size();
    old.pending
        .recall(
            send ->
                send.view().isEmpty()
                    && Outbox.isMeantFor(send, this)
                    && isLargeEnoughFor(send)
                    && hold.admitsSend(),
            hasNewcomers)
        .forEach(this::send);
  }

  boolean isLargeEnoughFor(Send send) {
    return send.minMembers()
        <= (send.countsVisitors() ? roster.size() : roster.sizeWithoutVisitorsBut(me));
  }

  Attendance attendance() {
    return attendance;
  }

  public SendHold hold() {
    return hold;
  }

  /** O2: the way to the sequencer has changed, so what was on it may be lost. */
  public void resubmit() {
    origination.repeatAll();
  }

  /**
   * Sends what has gathered since the last poll, up to the parent and down to the children.
   *
   * @param parent null unless it is in this view
   */
  public void poll(@Nullable Link parent, long roundTripUs) {
    admission.setRoundTrip(roundTripUs);
    if (flow.hasDropped()) {
      askAgain(flow.sendersToAsk(roundTripUs));
    }
    origination.poll(
        ending != Ending.NOW && stage == Stage.DELIVERING,
        owesEarlier || attendance.seeksProof(),
        roundTripUs);
    if (parent != null && (flow.hasUpward() || !pending.isEmpty())) {
      parent.expect();
    }
    flow.sendUp(stage == Stage.ANSWERED ? null : parent, isHurried());
    settle();
    if (flow.number(roundTripUs, isHurried())) {
      settle();
    }
    spread();
    boolean congested = flow.isCongested(parent);
    if (congested) {
      station.signing.onCongestion();
    }
    stability.poll(congested);
    confirm();
    needsPoll = false;
    listens =
        !isSequencer()
            && followers.all().isEmpty()
            && pending.isEmpty()
            && isSettled()
            && !owesEarlier
            && !hold.seeksProof()
            && !flow.hasUpward()
            && hasAcknowledgedAll();
  }

  /**
   * Whether a frame has come since the last poll that gives another anything to do. Most do not:
   * they bring entries to a member that only listens, or the sums of a child that was not the last.
   */
  public boolean needsPoll() {
    return needsPoll;
  }

  private boolean hasAcknowledgedAll() {
    return stability.subtree().acknowledgedByMe() == log.end()
        && !intake.hasDropped()
        && !objections.withholdsTags();
  }

  /** Feeds the children. It goes on after the view has ended, until they have reached its cut. */
  public void spread() {
    flow.spread(isHurried());
  }

  public Pace pace(List<Link> edges) {
    return flow.pace(edges, Math.min(pending.waitingSinceUs(), hold.sinceUs()));
  }

  public Lag lag() {
    return flow.lag();
  }

  public void spreadNoFurtherThan(long position) {
    flow.spreadNoFurtherThan(position);
  }

  private void settle() {
    deliver();
    if (stage == Stage.DELIVERING) {
      stability.settle();
    }
    if (isSettled()) {
      dating.onSettled();
    }
    pending.onStable(stability.stable());
    log.dropUpTo(stability.stable());
    confirm();
  }

  /** Gives the outcomes that are proved, and returns whether any entry of this member's is. */
  public boolean confirm() {
    long proved = stability.verify();
    if (hold.onProved(proved)) {
      station.agenda.soon();
    }
    if (proved > 0) {
      attendance.onProved();
    }
    objections.onProved(roster, proved);
    pending.settleUpTo(proved, List.of());
    return proved > 0;
  }

  /** A5: whether sends of earlier views wait for a proof in this one. */
  public void setOwesEarlier(boolean on) {
    owesEarlier = on;
  }

  /** A4: what this member adds to its answer, once it has paused. */
  public Receipts receipts() {
    boolean owes = pending.owesOutcomes();
    return stability.receipts(
        owes && pending.hasUnordered()
            ? Stability.Wait.NEXT_VIEW
            : owes || owesEarlier ? Stability.Wait.RECEIPTS : Stability.Wait.NOTHING);
  }

  /** V21: the same for an early answer. */
  public Receipts earlyReceipts() {
    return stability.earlyReceipts(pending.owesOutcomes());
  }

  /** A7: returns whether this member has delivered that history, and objects if it has not. */
  public boolean agreesWith(Digest history) {
    boolean agrees = stability.digest().equals(history);
    if (!agrees) {
      objections.raise(label, roster, 0);
    }
    return agrees;
  }

  /** The members who have said in this view that they had another order of an earlier one. */
  public List<Member> dissenters() {
    return roster.select(delivery.dissenters());
  }

  /** Takes over what the view before this one has learned of the network. */
  public void follow(View old) {
    old.pending.onCut();
    flow.begin(old.flow, stability.follow(old.stability, roster.placesOf(old.roster.members())));
  }

  /**
   * Hands a parent what we hold beyond it, as far as there is room, and returns how far that was.
   */
  public long offer(Link parent, long heldByParent) {
    return Upward.offer(id, log, parent, heldByParent);
  }

  /** No more will be sent in it. */
  public void end() {
    ending = Ending.NOW;
  }

  /** L12: what it still has to carry must now be carried by a deadline. */
  public void hurry() {
    ending = ending == Ending.NO ? Ending.SOON : ending;
  }

  private boolean isHurried() {
    return ending != Ending.NO;
  }

  public void resume() {
    if (stage == Stage.ANSWERED) {
      origination.repeatAll();
    } else if (stage == Stage.COMING) {
      objections.onInstalled(roster);
    }
    stage = Stage.DELIVERING;
    deliver();
  }

  /** V3: from its answer on, a member delivers no more, and the sequencer never numbers again. */
  public void pause() {
    deliver();
    stage = Stage.ANSWERED;
    flow.stopNumbering();
  }

  private void deliver() {
    if (stage == Stage.DELIVERING) {
      catchUp(log.end());
    }
  }

  /** O11: delivers as far as the quota and the readers allow, and returns whether that was all. */
  public boolean catchUp(long position) {
    boolean done = delivery.catchUp(position, isHurried() ? LONG_AGO : bornUs + CREDENTIALS_US);
    if (!throttled) {
      stability.acknowledge();
    }
    return done;
  }

  public void throttle(boolean on) {
    throttled = on;
  }

  /** Erases the cipher. The sealed log and the witness stay, for those who are short of the cut. */
  public void retire() {
    stage = Stage.RETIRED;
    key.eraseCipher();
    envelopes.pieces().clear();
  }

  public void erase() {
    stage = Stage.RETIRED;
    key.erase();
  }

  public Witness witness() {
    return key.witness();
  }

  public long acknowledged() {
    return stability.subtree().acknowledged();
  }

  /** Whether every member is known to have installed this view. */
  public boolean isSettled() {
    return stability.isSettled();
  }

  /** Of all the messages that it holds. */
  public long weight() {
    return orderedWeight() + stability.weight() + flow.weight();
  }

  /** Of those that have been numbered, which cannot be shed. */
  public long orderedWeight() {
    return log.weight()
        + intake.weight()
        + envelopes.pieces().weight()
        + stability.subtree().excessWeight(log.end());
  }

  public long ageUs() {
    return station.nowUs() - bornUs;
  }

  public long delivered() {
    return delivery.delivered();
  }

  /** Unlike {@link #delivered}, it counts no markers or pieces. */
  public long messagesDelivered() {
    return delivery.messages();
  }

  public long id() {
    return id;
  }

  public String label() {
    return label;
  }

  public String keyId() {
    return key.keyId();
  }

  public @Nullable Audit audit() {
    return key.audit(me);
  }

  public Roster roster() {
    return roster;
  }

  public int sequencer() {
    return sequencer;
  }

  public boolean isSequencer() {
    return sequencer == me;
  }

  /** V22: whether this member has numbered it for the last time, and has delivered all of it. */
  public boolean isClosed() {
    return isSequencer() && stage == Stage.ANSWERED && delivered() == log.end();
  }

  public int me() {
    return me;
  }

  public boolean lists(Channel link) {
    return placeOf(link) >= 0;
  }

  /** The peer's place, or -1. One that has yet to prove anything is taken by its name (R3, R4). */
  public int placeOf(Channel link) {
    return places.of(link);
  }

  public Log log() {
    return log;
  }

  public Stability stability() {
    return stability;
  }

  public Followers followers() {
    return followers;
  }

  public Pending pending() {
    return pending;
  }
}
