package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Audit;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One view's order at one member: numbers, relays, delivers and acknowledges (O1 to O6). */
public final class View {

  /** What a courier may take on top of its hop, and on top of that to repair a loss. */
  private static final long COURIER_US = 200 * MS;

  private static final long REPAIR_US = 300 * MS;

  private final Station station;
  private final String group;
  private final long id;
  private final String label;
  private final Roster roster;
  private final int me;
  private final int sequencer;
  private final ViewKey key;
  private final Envelopes envelopes;
  private final Log log = new Log(0);
  private final Gaps gaps;
  private final Sharing sharing;
  private final Followers followers;
  private final Pending pending;
  private final Upward upward = new Upward();
  private final SendHold hold = new SendHold();

  /** Null at all members but one, and there too once it has answered a call. */
  private @Nullable Sequencer numbering;

  private final long bornUs;
  private boolean delivering;
  private boolean paused;
  private boolean resubmitting;
  private boolean throttled;
  private boolean ending;
  private boolean awaitsCouriers;
  private long weighed;
  private long delivered;
  private long acknowledgedByMe;
  private long seq;
  private long stable = -1;

  /** It relays from the start, but delivers nothing before {@link #resume}. */
  public View(
      Station station,
      String group,
      Roster roster,
      int me,
      int sequencer,
      ViewKey key,
      Sharing sharing) {
    this.sharing = sharing;
    gaps = new Gaps(station.agenda, log);
    this.station = station;
    this.group = group;
    this.roster = roster;
    this.me = me;
    this.sequencer = sequencer;
    this.key = key;
    id = new Reader(key.commitment()).id();
    label = HexFormat.of().formatHex(key.commitment(), 0, 2 * Long.BYTES);
    envelopes = new Envelopes(station.identity, key, roster, me);
    followers = new Followers(station.agenda, id, me, roster);
    pending = new Pending(station, group, label, log, roster.size(), this::isSlow);
    bornUs = station.nowUs();
    numbering = isSequencer() ? new Sequencer(log, roster.size(), bornUs) : null;
  }

  /** Whether a window's worth of messages could take the group many seconds. */
  private boolean isSlow() {
    return envelopes.areSigned() || sharing.isFrugal();
  }

  /** Takes a frame from a member of this view. Only a parent is believed on stability. */
  public void receive(Link from, StreamFrame frame, boolean fromParent) {
    switch (frame) {
      case StreamFrame.Ordered run -> take(run, fromParent);
      case StreamFrame.Shared shared -> {
        if (fromParent) {
          passOn(shared);
        }
        take(shared.run(), fromParent);
      }
      case StreamFrame.Want want -> followers.want(from, want);
      case StreamFrame.Ack ack -> followers.acknowledge(from, ack.acknowledged());
      case StreamFrame.Submit submit -> submit.entries().forEach(this::submit);
    }
  }

  private void take(StreamFrame.Ordered run, boolean fromParent) {
    if (!isSequencer()) {
      gaps.add(run.first(), run.entries());
      deliver();
    }
    if (fromParent) {
      stable = Math.max(stable, Math.min(run.stable(), acknowledgedByMe));
    }
  }

  /** A courier that is behind drops its copy. Whoever misses it asks the parent. */
  private void passOn(StreamFrame.Shared shared) {
    byte[] frame = Codec.encode(shared.run());
    for (Member member : roster.select(shared.onward().get(0, roster.size()))) {
      Link link = member == roster.get(me) ? null : sharing.linkTo(member);
      if (link != null && link.isKeepingUp()) {
        link.economise();
        link.send(frame, Urgency.MESSAGES);
      }
    }
  }

  void send(long token, Payload payload) {
    Entry entry = envelopes.seal(payload);
    station.counters.count(Counter.MESSAGES_SENT);
    pending.add(token, entry);
    submit(entry);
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
    hold.onMarkerSent(marker.counter());
    pending.addMarker(marker);
    submit(marker);
  }

  /** O2: the way to the sequencer has changed, so what was on it may be lost. */
  public void resubmit() {
    resubmitting = true;
  }

  private void submit(Entry entry) {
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
    if (resubmitting || ((parent == null || parent.room() > 0) && pending.isStuck())) {
      resubmitting = false;
      pending.unordered().forEach(this::submit);
    }
    if (hold.needsMarker() && !ending) {
      sendMarker();
    }
    if (parent != null && sharing.capacity() > 0 && parent.isFar()) {
      parent.economise();
    }
    if (upward.send(id, paused ? null : parent)) {
      station.agenda.soon();
    }
    long patienceUs = roundTripUs / 2 + COURIER_US + (ending ? 0 : roundTripUs + REPAIR_US);
    awaitsCouriers = parent != null && gaps.ask(id, parent, patienceUs);
    weigh(roundTripUs);
    settle();
    // What couriers had yet to bring when the view ends would be fetched by each child on its own.
    if (numbering != null && !(sharing.isOn() && ending)) {
      number(numbering, roundTripUs);
    }
    if (followers.feed(log, stable, sharing)) {
      station.agenda.soon();
    }
  }

  /**
   * Couriers are dealt to at the pace that is measured here, so it must count what waits for them.
   */
  private void weigh(long roundTripUs) {
    int waiting = numbering != null && sharing.isFrugal() ? numbering.waitingWeight() : 0;
    long offered = Math.max(weighed, log.carried() + waiting);
    sharing.poll(offered - weighed, followers.farCount(), roundTripUs);
    weighed = offered;
  }

  private void number(Sequencer sequencer, long roundTripUs) {
    int appetite = followers.appetite(log, sharing);
    boolean more = sequencer.poll(station.nowUs(), roundTripUs, sharing.hasRoomToSpare(), appetite);
    settle();
    // Nothing will come to wake us if we are alone in the view, or when a courier can take more.
    if (more && (log.weight() == 0 || appetite < Integer.MAX_VALUE)) {
      station.agenda.soon();
    }
  }

  private void settle() {
    deliver();
    if (delivering && followers.covered().cardinality() == roster.size()) {
      stable = Math.max(stable, acknowledged());
    }
    if (hold.onStable(stable)) {
      station.agenda.soon();
    }
    pending.confirmUpTo(stable);
    log.dropUpTo(stable);
  }

  /** Starts out at the pace that the view before this one kept up. */
  public void follow(View old) {
    pending.follow(old.pending);
    if (numbering != null) {
      numbering.assume(
          old.log.carried() * (double) SECOND / Math.max(SECOND, station.nowUs() - old.bornUs));
    }
  }

  /**
   * Hands a parent what we hold beyond it, as far as there is room, and returns how far that was.
   */
  public long offer(Link parent, long heldByParent) {
    long after = Math.max(heldByParent, log.start());
    for (int room = parent.room(); room > 0 && after < log.end(); ) {
      List<Entry> batch = log.batch(after, log.end());
      new StreamFrame.Ordered(id, after + 1, -1, batch).sendTo(parent);
      after += batch.size();
      room -= Entry.weightOf(batch);
    }
    return after;
  }

  /** Whether the view is, or may be, about to end. It must be said before a call is passed on. */
  public void ending(boolean now) {
    ending = now;
    if (now) {
      followers.tellAll(stable);
    }
  }

  /** Whether, at the last poll, messages were on their way by courier and not yet overdue. */
  public boolean awaitsCouriers() {
    return awaitsCouriers;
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

  public void deliverUpTo(long position) {
    while (delivered < position) {
      deliverNext();
    }
    acknowledge();
  }

  private void deliverNext() {
    Entry entry = log.get(++delivered);
    if (entry.isMarker()) {
      if (entry.sender() == me) {
        pending.ordered(entry.counter(), delivered, seq);
        hold.onMarkerOrdered(entry.counter(), delivered);
      }
      return;
    }
    Optional<Payload> payload = envelopes.open(entry);
    if (payload.isEmpty()) {
      station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
    station.counters.count(Counter.MESSAGES_DELIVERED);
    station.effects.emit(
        new Event.Message(
            group, label, ++seq, roster.get(entry.sender()).toString(), payload.get()));
    if (entry.sender() == me) {
      pending.ordered(entry.counter(), delivered, seq);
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

  /** Erases the key. The sealed log stays, for those who have yet to reach the cut. */
  public void erase() {
    delivering = false;
    key.erase();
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
    return log.weight()
        + gaps.weight()
        + upward.weight()
        + (numbering == null ? 0 : numbering.waitingWeight());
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

  /** The same for any run of that device: a leave still counts once the leaver has restarted. */
  public int placeOfDevice(Link link) {
    int place = roster.indexOf(link.name());
    Credential proved = link.credential();
    return place < 0 || proved == null || roster.get(place).holds(proved) ? place : -1;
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
