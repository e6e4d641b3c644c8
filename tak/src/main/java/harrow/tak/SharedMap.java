package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries events between the clients' {@link Picture} and the group. A position is shown at once.
 * All else is shown once the node has saved it, and a marker only while its stamp is the highest.
 */
final class SharedMap {
  static final String KEY_PREFIX = "tak/";

  /** The group, as far as it is written to. Its futures complete on the server's thread. */
  interface Group {
    /** The name of the node's device. */
    String device();

    /** The future completes after this node's own delivery of it, if there is to be one. */
    CompletableFuture<?> send(String xml);

    CompletableFuture<Stamp> put(String key, String xml, Duration left);

    /** The same text is kept only once, however often it is given. */
    CompletableFuture<?> keep(String xml, Duration left);
  }

  final Outbox outbox;
  private final Picture picture;
  private final Group group;
  private final Duration keep;
  private final Consumer<String> log;

  /** The highest of each uid that has been a marker. The store bounds them. */
  private final Map<String, Stamp> stamps = new HashMap<>();

  /** The positions that have been shown here, and may yet come back from the group. */
  private final Map<String, Integer> inFlight = new HashMap<>();

  /** The markers whose highest stamp is another device's. */
  private final Set<String> changedElsewhere = new HashSet<>();

  /** It completes once the node has told all the markers that it can get. */
  private final CompletableFuture<Void> informed = new CompletableFuture<>();

  private boolean hasOldChat;

  SharedMap(Picture picture, Group group, Duration keep, LongSupplier nowMs, Consumer<String> log) {
    this.picture = picture;
    this.group = group;
    this.keep = keep;
    this.log = log;
    outbox = new Outbox(nowMs, this::save);
  }

  /** Takes a client's event. The future completes when the node has dealt with it, or cannot. */
  CompletableFuture<?> share(Cot event, Source source) {
    if (event.kind() != Kind.POSITION) {
      Stamp now = Stamp.at(Instant.now());
      Stamp floor = stamps.get(event.uid()) instanceof Stamp held && held.isAfter(now) ? held : now;
      return outbox.add(event, source, event.kind() == Kind.CHAT ? keep : event.lifetime(), floor);
    }
    picture.show(event, source, event.lifetime());
    inFlight.merge(event.xml(), 1, Integer::sum);
    return group
        .send(event.xml())
        .whenComplete((_, _) ->
            inFlight.computeIfPresent(event.xml(), (_, count) -> count > 1 ? count - 1 : null));
  }

  private CompletableFuture<?> save(Cot event, Duration left, @Nullable Stamp floor) {
    if (event.kind() == Kind.CHAT) {
      return group.keep(event.xml(), left).thenRun(() -> show(event, left));
    }
    // A put gets a new stamp, so it would undo what others did while this server was down.
    return floor == null
        ? put(event, left)
        : informed.thenCompose(_ -> isOutdated(event.uid(), floor) ? informed : put(event, left));
  }

  private boolean isOutdated(String uid, Stamp floor) {
    return changedElsewhere.contains(uid)
        && stamps.get(uid) instanceof Stamp held
        && held.isAfter(floor);
  }

  private CompletableFuture<Void> put(Cot event, Duration left) {
    return group
        .put(KEY_PREFIX + event.uid(), event.xml(), left)
        .thenAccept(stamp -> {
          if (wins(event.uid(), stamp, group.device())) {
            show(event, left);
          }
        });
  }

  private void show(Cot event, Duration left) {
    Source source = outbox.sourceOf(event);
    if (picture.show(event, source, left) && event.kind() != Kind.CHAT) {
      outbox.onShown(event.uid(), source);
    }
  }

  private boolean wins(String uid, Stamp stamp, String author) {
    if (stamps.get(uid) instanceof Stamp held && !stamp.isAfter(held)) {
      return false;
    }
    stamps.put(uid, stamp);
    var _ =
        author.equals(group.device()) ? changedElsewhere.remove(uid) : changedElsewhere.add(uid);
    return true;
  }

  void on(Event.Message message) {
    if (!inFlight.containsKey(new String(message.payload().bytes(), UTF_8))) {
      parse(message.payload(), Set.of(Kind.POSITION))
          .ifPresent(event -> picture.show(event, Source.ELSEWHERE, event.lifetime()));
    }
  }

  void on(StoreEvent event) {
    switch (event) {
      case StoreEvent.Changed(Value value) -> on(value);
      case StoreEvent.Live(Event.Message _, Value value) -> on(value);
      case StoreEvent.Dropped(String _, String key, Stamp stamp) ->
          uidOf(key).ifPresent(uid -> stamps.remove(uid, stamp));
      case StoreEvent.Failed(String _, String reason) -> {
        log.accept("markers may be missing: " + reason);
        informed.complete(null);
      }
      case StoreEvent.CaughtUp _ -> informed.complete(null);
      case StoreEvent.SnapshotBegin _, StoreEvent.SnapshotEnd _, StoreEvent.Conflict _ -> {}
    }
  }

  private void on(Value value) {
    uidOf(value.key())
        .filter(uid -> wins(uid, value.stamp(), value.author()))
        .ifPresent(uid -> {
          boolean isOver =
              value.cleared() || value.expiresIn().filter(Duration::isZero).isPresent();
          parse(value.payload(), Set.of(Kind.MARKER, Kind.DELETION))
              .filter(event -> !isOver && event.uid().equals(uid))
              .ifPresentOrElse(
                  event -> show(event, value.expiresIn().orElse(event.lifetime())),
                  // A deletion that has expired, as in a long split, comes only as a clearing.
                  () -> picture.withdraw(uid));
        });
  }

  void on(KeptEvent event) {
    switch (event) {
      case KeptEvent.Arrived(KeptMessage message, String _) ->
          parse(message.payload(), Set.of(Kind.CHAT))
              .ifPresent(chat -> show(chat, message.expiresIn()));
      case KeptEvent.UpToDate _ -> hasOldChat = true;
      case KeptEvent.Expired gap -> {
        // Each start is told the gaps of all earlier ones again.
        if (hasOldChat) {
          announce(
              "Some chat from %s has not come (%s)."
                  .formatted(String.join(", ", gap.authors()), gap.reason()));
        }
      }
      case KeptEvent.Failed(String _, String reason) ->
          log.accept("chat may be missing: " + reason);
      case KeptEvent.Live _ -> throw new IllegalStateException("a follower is told nothing live");
    }
  }

  private void announce(String text) {
    log.accept(text);
    picture.show(new Cot(Kind.CHAT, "", keep, OwnEvents.notice(text)), Source.ELSEWHERE, keep);
  }

  private static Optional<String> uidOf(String key) {
    return key.startsWith(KEY_PREFIX)
        ? Optional.of(key.substring(KEY_PREFIX.length()))
        : Optional.empty();
  }

  /** Other programs may use the group too, and what they send must not spoil a client's stream. */
  private static Optional<Cot> parse(Payload payload, Set<Kind> kinds) {
    try {
      return Optional.of(CotParser.parse(payload.bytes()))
          .filter(event -> kinds.contains(event.kind()));
    } catch (CotParser.Malformed _) {
      return Optional.empty();
    }
  }
}
