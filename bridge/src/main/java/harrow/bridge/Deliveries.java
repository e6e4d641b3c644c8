package harrow.bridge;

import harrow.client.Event;
import harrow.client.KeptMessage;
import harrow.client.Repeats;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Turns what the groups deliver, and what their stores hold, into publications for subscribers. */
final class Deliveries {
  /** The reason of a gap. */
  static final String FULL = "memory";

  private static final long SWEEP_MS = 60_000;

  private final Lanes lanes;
  private final Sessions sessions;
  private final LocalTopics local;
  private final StandingValues standing;
  private final RetainedRoom room;
  private final Consumer<String> whenFull;
  private final LongSupplier clock;
  private final Consumer<String> log;
  private final Map<String, Mirror> mirrors = new TreeMap<>();
  private final Map<String, Heal> heals = new TreeMap<>();
  private final Repeats repeats = new Repeats();
  private final Duplicates duplicates = new Duplicates();
  private long valuesTold;
  private long sweepAtMs = Long.MIN_VALUE;

  /**
   * @param whenFull is told of a group whose retained messages no longer all fit
   */
  Deliveries(
      Lanes lanes,
      Sessions sessions,
      LocalTopics local,
      StandingValues standing,
      RetainedRoom room,
      Consumer<String> whenFull,
      LongSupplier clock,
      Consumer<String> log) {
    this.room = room;
    this.whenFull = whenFull;
    this.local = local;
    this.standing = standing;
    this.lanes = lanes;
    this.sessions = sessions;
    this.clock = clock;
    this.log = log;
  }

  /** For a new subscription. It is given those of a group that has just healed later. */
  Stream<Publication> retainedFor(Session session, String filter) {
    List<Publication> now = new ArrayList<>();
    mirrors.forEach((group, mirror) -> {
      if (!mirror.isWhole() && Topics.needs(filter, group)) {
        session.inbox.noteGap(group, FULL);
      }
      if (!(heals.get(group) instanceof Heal heal
          && Topics.needs(filter, group)
          && mirror.hasCaughtUp()
          && heal.holds(session, filter, clock.getAsLong()))) {
        now.addAll(mirror.matching(filter, Long.MAX_VALUE));
      }
    });
    return now.stream();
  }

  /** The stamp of that topic's value, if this node has put it. */
  Optional<Stamp> ownStamp(String topic) {
    String group = Topics.firstLevel(topic);
    return mirrors.get(group) instanceof Mirror mirror
        ? lanes.of(group).view().flatMap(view -> mirror.stampBy(view.me().name(), topic))
        : Optional.empty();
  }

  /** Says whether the bridge could hold that publication, if it is to be retained. */
  Verdict checkRoom(Publication publication) {
    return !publication.retain()
            || publication.isEmpty()
            || (mirrors.get(publication.group()) instanceof Mirror mirror
                ? mirror.hasRoomFor(publication)
                : room.wouldTake(publication, null))
        ? Verdict.SUCCESS
        : new Verdict(PubAck.QUOTA_EXCEEDED, room.whyFull());
  }

  /** Members have come from another side, whose values the node has yet to fetch. */
  void onMerge(String group, Runnable askNode) {
    heals.computeIfAbsent(group, _ -> new Heal(askNode)).onMerge();
  }

  private void serveHeld() {
    heals.forEach((group, heal) ->
        heal.advance(
            clock.getAsLong(),
            sessions::contains,
            (session, filters) ->
                session.offerRetained(filter ->
                    filters.contains(filter) ? unheard(group, session, filter) : List.of())));
  }

  /** A subscription that had to wait has heard some values as news, and gets none of them twice. */
  private List<Publication> unheard(String group, Session session, String filter) {
    return mirror(group).matching(filter, session.subscriptions.toldBefore(filter));
  }

  /** How many retained messages subscribers have been offered as news. */
  long valuesTold() {
    return valuesTold;
  }

  private long tell(Publication value) {
    long number = ++valuesTold;
    sessions.offer(value);
    return number;
  }

  void onMessage(Event.Message message) {
    onMessage(message, sessions::offer);
  }

  void onKept(Event.Message message, KeptMessage kept) {
    onMessage(message, publication -> sessions.offerKept(publication, kept));
  }

  private void onMessage(Event.Message message, Consumer<Publication> subscribers) {
    var _ = lanes.of(message.group()).onMessage(message);
    repeats.admit(message).ifPresent(first -> deliver(first, subscribers));
  }

  private void deliver(Event.Message message, Consumer<Publication> subscribers) {
    Envelope.Opened opened = Envelope.unwrap(message.group(), message.payload());
    if (!isFirstCopy(message, opened)) {
      return;
    }
    Publication publication = opened.publication();
    if (publication.retain()) {
      log.accept(
          "%s's message to %s is not retained: that takes a put, not a send"
              .formatted(message.from().name(), publication.topic()));
    }
    long nowMs = clock.getAsLong();
    publication
        .retained(false)
        .from(message.from().name(), message.proved())
        .presumed(message.presumed())
        .after(nowMs - message.dateMs().orElse(nowMs))
        .ifPresent(subscribers);
  }

  private boolean isFirstCopy(Event.Message message, Envelope.Opened opened) {
    return opened.id().map(id -> duplicates.isFirstCopy(message, id)).orElse(true);
  }

  void on(StoreEvent event) {
    switch (event) {
      case StoreEvent.Live(Event.Message message, Value value) -> onLive(message, value);
      case StoreEvent.Changed(Value value) -> {
        if (Mirror.isTopic(value) && !local.covers(value.key())) {
          mirror(value.group()).onStored(value);
        }
      }
      case StoreEvent.Dropped(String group, String key, Stamp stamp) ->
          mirror(group).onDropped(key, stamp);
      case StoreEvent.CaughtUp(String group) -> catchUp(group);
      case StoreEvent.Failed failed -> catchUp(failed.group());
      // MQTT has one retained message for a topic, and no way to tell of another.
      case StoreEvent.Conflict _ -> {}
      case StoreEvent.SnapshotBegin _, StoreEvent.SnapshotEnd _ -> {}
    }
  }

  private void onLive(Event.Message message, Value value) {
    if (!Mirror.isTopic(value)) {
      onMessage(message, plain -> sessions.offer(value.cleared() ? plain.withoutBody() : plain));
      return;
    }
    boolean fromHere = lanes.of(message.group()).onMessage(message);
    if (local.covers(value.key())) {
      return;
    }
    Envelope.Opened opened = Envelope.unwrap(value);
    if (isFirstCopy(message, opened)) {
      mirror(value.group()).onLive(value, opened.publication(), fromHere);
    } else {
      mirror(value.group()).onStored(value);
    }
  }

  private void catchUp(String group) {
    if (mirror(group).catchUp(lanes.undeliveredValues())) {
      sessions
          .all()
          .forEach(session -> session.offerRetained(filter -> unheard(group, session, filter)));
    } else if (heals.get(group) instanceof Heal heal) {
      heal.onAnswer(clock.getAsLong() + (mirror(group).holdsAnyBack() ? Mirror.LIVE_WITHIN_MS : 0));
      serveHeld();
    }
  }

  /** The node tells every value again when the group is next joined. */
  void onLeft(String group) {
    if (mirrors.remove(group) instanceof Mirror mirror) {
      mirror.close();
    }
    heals.remove(group);
  }

  void tick() {
    mirrors.values().forEach(mirror -> mirror.announce(lanes::undeliveredValues));
    serveHeld();
    if (clock.getAsLong() >= sweepAtMs) {
      sweepAtMs = clock.getAsLong() + SWEEP_MS;
      mirrors.values().forEach(Mirror::sweep);
    }
  }

  private Mirror mirror(String group) {
    return mirrors.computeIfAbsent(
        group, _ -> new Mirror(clock, this::tell, standing, room, () -> whenFull.accept(group)));
  }
}
