package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Audit;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.keytree.Witness;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One view's order at one member: numbers, relays, delivers and acknowledges (O1 to O6). */
public final class View {

  /** What a group's views have in common. */
  public record Context(Station station, Links links, String group, Admission admission) {}

  private final Station station;

  private final String group;
  private final long id;
  private final String label;
  private final Roster roster;
  private final int me;
  private final int sequencer;
  private final ViewKey key;
  private final Envelopes envelopes;
  private final Dating dating;
  private final Log log = new Log(0);
  private final Gaps gaps;
  private final Admission admission;
  private final Followers followers;
  private final Spreader spreader;
  private final Courier courier;
  private final Pending pending;
  private final Upward upward = new Upward();
  private final SendHold hold = new SendHold();
  private final Standstill standstill = new Standstill();

  /** Those below this member that were ever known to have installed it. */
  private final BitSet reached = new BitSet();

  /** Null at all members but one, and there too once it has answered a call. */
  private @Nullable Sequencer numbering;

  private final long bornUs;
  private boolean delivering;
  private boolean paused;
  private boolean resubmitting;
  private boolean throttled;
  private boolean ending;
  private boolean hurried;
  private boolean dropped;
  private boolean shedding;
  private boolean afterTrouble;
  private boolean afterLaggards;
  private boolean submitted;
  private long spreadUpTo = Long.MAX_VALUE;
  private long pacedUpTo;
  private int fetchedWeight;
  private long delivered;
  private long acknowledgedByMe;
  private long seq;
  private long stable = -1;

  /** It relays from the start, but delivers nothing before {@link #resume}. */
  public View(Context context, Roster roster, int me, int sequencer, ViewKey key) {
    station = context.station;

    group = context.group;
    admission = context.admission;
    gaps = new Gaps(log);
    this.roster = roster;
    this.me = me;
    this.sequencer = sequencer;
    this.key = key;
    id = new Reader(key.commitment()).id();
    label = HexFormat.of().formatHex(key.commitment(), 0, 2 * Long.BYTES);
    envelopes = new Envelopes(station.identity, context.group(), key, roster, me);
    dating = new Dating(station.agenda, isSequencer());
    followers = new Followers(station.agenda, me, roster);
    spreader = new Spreader(station.agenda, context.links, id, log, followers);
    courier = new Courier(station.agenda, context.links, id, roster, me);
    pending = new Pending(context, label, log, roster.size());
    bornUs = station.nowUs();
    numbering = isSequencer() ? new Sequencer(log, roster.size(), bornUs) : null;
  }

  /** Takes a frame from a member of this view. Only a parent is believed on stability. */
  public void receive(Link from, StreamFrame frame, boolean fromParent) {
    switch (frame) {
      case StreamFrame.Ordered run -> take(run, fromParent);
      case StreamFrame.Shared shared -> {
        if (fromParent) {
          courier.passOn(from, shared, hurried);
        }
        take(shared.run(), fromParent);
      }
      case StreamFrame.Unreachable news -> spreader.onUnreachable(from, news);
      case StreamFrame.Ack ack -> followers.acknowledge(from, ack);
      case StreamFrame.Submit _ when shedding -> {}
      case StreamFrame.Submit submit -> {
        dating.onSubmit();
        spreader.onSubmitted(from, Entry.weightOf(submit.entries()));
        submit.entries().forEach(this::submit);
      }
    }
  }

  private void take(StreamFrame.Ordered run, boolean fromParent) {
    if (!isSequencer() && !run.entries().isEmpty()) {
      log.trim(acknowledgedByMe);
      dropped |= !gaps.add(run.first(), run.entries());
      deliver();
    }
    if (fromParent) {
      stable = Math.max(stable, Math.min(run.stable(), acknowledgedByMe));
    }
    if (isSettled()) {
      dating.onSettled();
    }
  }

  /** O9: while memory is short, it takes no more for numbering. Their senders repeat them (O2). */
  public void shed(boolean on) {
    shedding = on;
    if (on && numbering != null) {
      numbering.dropEarly();
    }
  }

  /** O9: keeps nothing of a frame that its sender takes for delivered. An errand keeps nothing. */
  public void drop(Link from, StreamFrame frame, boolean fromParent) {
    dropped = true;
    if (frame instanceof StreamFrame.Shared shared && fromParent) {
      courier.passOn(from, shared, hurried);
    }
  }

  public boolean hasDropped() {
    return dropped;
  }

  /** V16: throws unless a member of this view has served them. They are then as good as any. */
  public void takeTail(long first, List<Entry> tagged) {
    long before = log.carried();
    log.trim(acknowledgedByMe);
    gaps.add(first, Tails.check(witness(), first, tagged));
    fetchedWeight += (int) (log.carried() - before);
  }

  /** Of what flushes have added to the log. It stays there if they fail. */
  public int fetchedWeight() {
    return fetchedWeight;
  }

  public void onReset(Link link) {
    courier.onReset(link);
  }

  void send(Send send) {
    Dating.Ages ages = send.dateMs().isPresent() ? dating.agesOf(send.dateMs().getAsLong()) : null;
    List<Entry> entries =
        envelopes.seal(send.priority(), new Envelopes.Content(send.payload(), ages));
    station.counters.count(Counter.MESSAGES_SENT);
    pending.add(send.token(), entries);
    entries.forEach(this::submit);
  }

  /** O13: a member may have departed. Nothing more is sealed unless all prove to be there. */
  public void holdSends() {
    hold.impose();
  }

  boolean admitsSend() {
    return hold.admitsSend();
  }

  private void sendMarker() {
    Entry marker = envelopes.marker();
    hold.onMarkerSent(marker.counter(), station.nowUs());
    pending.addMarker(marker);
    submit(marker);
  }

  /** O2: the way to the sequencer has changed, so what was on it may be lost. */
  public void resubmit() {
    resubmitting = true;
  }

  private void submit(Entry entry) {
    submitted = true;
    if (numbering != null) {
      numbering.submit(entry);
    } else if (!isSequencer()) {
      upward.add(entry);
    }
  }

  /**
   * Sends what has gathered since the last poll, up to the parent and down to the children.
   *
   * @param parent null unless it is in this view
   */
  public void poll(@Nullable Link parent, long roundTripUs) {
    admission.setRoundTrip(roundTripUs);
    pending.repeat(resubmitting, this::submit);
    resubmitting = false;
    if (hold.needsMarker() && !ending) {
      sendMarker();
    }
    if (parent != null && (upward.weight() > 0 || !pending.isEmpty())) {
      parent.expect();
    }
    if (upward.send(id, paused ? null : parent, hurried)) {
      onSlowed();
    }
    settle();
    if (numbering != null) {
      number(numbering, roundTripUs);
    }
    spread();
  }

  /** Feeds the children. It goes on after the view has ended, until they have reached its cut. */
  public void spread() {
    courier.poll();
    if (spreader.feed(spreadUpTo, stable, hurried)) {
      onSlowed();
    }
  }

  /** More is waiting for room on a link. */
  private void onSlowed() {
    station.linksWereFull = true;
    standstill.onSlowed(station.nowUs());
    station.agenda.soon();
  }

  public Pace pace(List<Link> edges) {
    boolean arriving = log.end() > pacedUpTo;
    pacedUpTo = log.end();
    boolean queueing = numbering != null && numbering.waitingWeight() > 0;
    boolean behind =
        (submitted || log.end() > 0)
            && (edges.stream().anyMatch(Link::isBehind) || courier.isBehind());
    if (shedding || behind || (arriving && queueing)) {
      standstill.onSlowed(station.nowUs());
    }
    return standstill.pace(station.nowUs(), Math.min(pending.waitingSinceUs(), hold.sinceUs()));
  }

  public void spreadNoFurtherThan(long position) {
    spreadUpTo = position;
  }

  private void number(Sequencer sequencer, long roundTripUs) {
    // O9: what is numbered cannot be shed, and a member that has no room for it ends the view.
    long appetite = Math.min(spreader.appetite(), station.backlogs.lendable() - log.weight());
    if (afterTrouble && !isSettled() && (afterLaggards || spreader.isUplinkFull())) {
      // O8: a second view in a row may fail to reach everybody, and its flush should then be short.
      appetite = Math.min(appetite, Log.BATCH_WEIGHT - log.carried());
    }
    sequencer.setCongested(followers.anyLink(Link::isCongested));
    boolean yields = !sequencer.hasMoreThanBulk() && followers.anyLink(Link::isClaimed);
    if (sequencer.poll(station.nowUs(), roundTripUs, yields ? 0 : appetite)) {
      station.agenda.soon();
      if (yields) {
        standstill.onSlowed(station.nowUs());
      } else if (sequencer.hasMoreThanBulk()) {
        followers.all().forEach(follower -> follower.link.claimRoom());
      }
    }
    settle();
  }

  private void settle() {
    if (!isSettled()) {
      reached.or(followers.covered());
    }
    deliver();
    if (delivering && followers.covered().cardinality() == roster.size()) {
      stable = Math.max(stable, acknowledged());
      dating.onSettled();
    }
    if (hold.onStable(stable)) {
      station.agenda.soon();
    }
    pending.confirmUpTo(stable);
    log.dropUpTo(stable);
  }

  /** Starts out at the pace that the view before this one kept up, unless it has newcomers. */
  public void follow(View old) {
    BitSet stayed = old.roster.placesOf(roster.members());
    BitSet accounted = (BitSet) stayed.clone();
    accounted.or(old.reached);
    afterTrouble = !old.isSettled();
    // If one that it never reached is gone, that explains the trouble, and nobody need be slow.
    afterLaggards = accounted.cardinality() == old.roster.size();
    if (numbering != null && stayed.cardinality() == roster.size()) {
      numbering.assume(
          old.log.carried() * (double) SECOND / Math.max(SECOND, station.nowUs() - old.bornUs));
    }
  }

  /**
   * Hands a parent what we hold beyond it, as far as there is room, and returns how far that was.
   */
  public long offer(Link parent, long heldByParent) {
    long after = Math.max(heldByParent, log.start());
    for (int room = parent.room(true); room > 0 && after < log.end(); ) {
      List<Entry> batch = log.batch(after, log.end());
      new StreamFrame.Ordered(id, after + 1, -1, batch).sendTo(parent);
      parent.hurry();
      after += batch.size();
      room -= Entry.weightOf(batch);
    }
    return after;
  }

  /** No more will be sent in it. */
  public void end() {
    ending = true;
    hurry();
  }

  /** L12: what it still has to carry must now be carried by a deadline. */
  public void hurry() {
    hurried = true;
  }

  public void resume() {
    delivering = true;
    resubmitting |= paused;
    paused = false;
    deliver();
  }

  /** V3: from its answer on, a member delivers no more, and the sequencer never numbers again. */
  public void pause() {
    deliver();
    delivering = false;
    paused = true;
    numbering = null;
  }

  private void deliver() {
    if (delivering) {
      catchUp(log.end());
    }
  }

  /** O11: delivers as far as the quota and the readers allow, and returns whether that was all. */
  public boolean catchUp(long position) {
    long reach = Math.min(position, log.end());
    long allowed =
        envelopes.areSigned() && delivered < reach
            ? delivered + station.checks.take(reach - delivered)
            : reach;
    while (delivered < allowed && station.effects.hasRoom(group)) {
      deliverNext();
    }
    station.clientsWereFull |= delivered < allowed;
    acknowledge();
    if (delivered < reach) {
      station.agenda.soon();
    }
    return delivered >= reach;
  }

  private void deliverNext() {
    Entry entry = log.get(++delivered);
    if (entry.isMarker()) {
      if (entry.sender() == me) {
        pending.ordered(entry, delivered, seq);
        hold.onMarkerOrdered(entry.counter(), delivered);
      }
      return;
    }
    Envelopes.Content content;
    try {
      content = envelopes.open(entry);
    } catch (MalformedException _) {
      station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
    if (content != null) {
      station.counters.count(Counter.MESSAGES_DELIVERED);
      OptionalLong dateMs = OptionalLong.empty();
      OptionalLong sureMs = OptionalLong.empty();
      if (content.ages() instanceof Dating.Ages ages) {
        dateMs = OptionalLong.of(dating.dateMs(ages, entry.sender() == me));
        sureMs = OptionalLong.of(dating.sureDateMs(ages, entry.sender() == me));
      }
      String from = roster.get(entry.sender()).toString();
      station.effects.emit(
          new Event.Message(group, label, ++seq, from, content.payload(), dateMs, sureMs));
    }
    if (entry.sender() == me) {
      pending.ordered(entry, delivered, seq);
    }
  }

  private void acknowledge() {
    if (!throttled) {
      acknowledgedByMe = delivered;
    }
  }

  public void throttle(boolean on) {
    throttled = on;
  }

  /** Erases the cipher. The sealed log and the witness stay, for those who are short of the cut. */
  public void retire() {
    delivering = false;
    key.eraseCipher();
    envelopes.pieces().clear();
  }

  public void erase() {
    delivering = false;
    key.erase();
  }

  public Witness witness() {
    return key.witness();
  }

  public long acknowledged() {
    return followers.acknowledged(acknowledgedByMe);
  }

  /** Whether every member is known to have installed this view. */
  public boolean isSettled() {
    return stable >= 0;
  }

  /** Of all the messages that it holds. */
  public long weight() {
    return orderedWeight() + upward.weight() + (numbering == null ? 0 : numbering.waitingWeight());
  }

  /** Of those that have been numbered, which cannot be shed. */
  public long orderedWeight() {
    return log.weight() + gaps.weight() + envelopes.pieces().weight();
  }

  public long ageUs() {
    return station.nowUs() - bornUs;
  }

  public long delivered() {
    return delivered;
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

  public int me() {
    return me;
  }

  public boolean lists(Link link) {
    return placeOf(link) >= 0;
  }

  /** The peer's place, or -1. One that has yet to prove anything is taken by its name (R3, R4). */
  public int placeOf(Link link) {
    int place = roster.indexOf(link.name());
    Credential proved = link.credential();
    return place < 0 || proved == null || roster.get(place).isProvedBy(proved, link.run())
        ? place
        : -1;
  }

  public Log log() {
    return log;
  }

  public Followers followers() {
    return followers;
  }

  public Pending pending() {
    return pending;
  }
}
