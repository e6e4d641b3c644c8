package harrow.tak;

import harrow.client.Event;
import harrow.client.Put;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Stored;
import harrow.client.Value;
import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries events between the clients' {@link Picture} and the group. A position is shown at once,
 * and all else once the node has saved it. Only the store orders a marker's changes: each is put
 * with the time of its reading, and the {@link Mirror} shows whichever wins.
 */
final class SharedMap implements Outbox.Saver {
  /**
   * For the live messages of markers that the node may hold, as {@link Shares}. Chat waits behind
   * them, so on a thin link the rest of a feed's go by the exchange.
   */
  private static final long QUEUED_BYTES = 64 << 10;

  /** Times left differ by rounding and delays, for which no second key is worth putting. */
  private static final Duration RISK_SLACK = Duration.ofSeconds(10);

  final Picture picture;
  final Outbox outbox;
  final Chat chat;
  private final Positions positions;
  private final Mirror mirror;
  private final Heals heals;
  private final Shares queued = new Shares();
  private final Set<String> unstoredRisks = new LinkedHashSet<>();
  private final Group group;
  private final Duration keep;
  private final LongSupplier nowMs;
  private boolean hasFailed;

  SharedMap(
      Picture picture,
      Group group,
      Duration keep,
      LongSupplier nowMs,
      Unsaved disk,
      Consumer<String> log) {
    this.picture = picture;
    this.group = group;
    this.keep = keep;
    this.nowMs = nowMs;
    outbox = new Outbox(nowMs, this, disk);
    chat = new Chat(picture, group, outbox::sourceOf, keep, disk, log);
    positions = new Positions(picture, group, nowMs);
    mirror = new Mirror(picture, nowMs);
    heals = new Heals(picture, group::catchUp);
  }

  /** Takes a client's event. The future completes once more may be read in its place. */
  CompletableFuture<?> share(Cot event, Source source) {
    if (event.kind() == Kind.POSITION) {
      positions.share(event, source);
      return CompletableFuture.completedFuture(null);
    }
    boolean isChat = event.kind() == Kind.CHAT;
    Optional<Stamp> seen =
        Optional.ofNullable(isChat ? null : mirror.get(event.uid())).map(held -> held.stamp);
    Put.Date date = new Put.Date(nowMs.getAsLong(), seen);
    return outbox.add(
        new Unsaved.Held(event, isChat ? keep : event.lifetime(), date),
        source,
        picture.revision());
  }

  /** It is called about once a second. */
  void tick() {
    outbox.tick();
    putUnstoredRisks();
    positions.tick();
    picture.tick();
    chat.tick();
  }

  @Override
  public @Nullable String refusal(Pending item) {
    if (item.event.kind() != Kind.MARKER
        || (item.isStale && mirror.get(item.event.uid()) != null)
        || fits(item)) {
      return null;
    }
    mirror.recount();
    return fits(item) ? null : "the map is full, so delete some markers and send it again";
  }

  private boolean fits(Pending item) {
    return mirror.room.fits(
        mirror.growthBy(item.event.uid(), item.isStale ? 0 : item.event.xml().size()));
  }

  @Override
  public CompletableFuture<?> save(Pending item, Duration left, Iterable<Pending> lane) {
    Cot event = item.event;
    if (event.kind() == Kind.CHAT) {
      return group.keep(event.xml(), left).thenRun(() -> picture.show(event, item.source, left));
    }
    // A removal stands while any client may show the marker, so a full map cannot afford its text.
    boolean removes = item.isStale || event.kind() == Kind.DELETION;
    Cot text = item.isStale || (removes && mirror.room.isHalfFull()) ? null : event;
    Duration life =
        removes
            ? Collections.max(
                List.of(
                    picture.riskOf(event.uid()), item.isStale ? Duration.ZERO : event.lifetime()))
            : left;
    CompletableFuture<?> saved = put(item, text, life, dateOf(item, lane));
    Duration risk = picture.riskOf(event.uid());
    if (Collections.max(List.of(life, mirror.storedRiskOf(event.uid())))
            .plus(RISK_SLACK)
            .compareTo(risk)
        < 0) {
      // If the node goes away, both fail and both are tried again.
      var _ = putRisk(event.uid(), item.date);
    }
    return saved;
  }

  private CompletableFuture<?> putRisk(String uid, Put.Date date) {
    return group.put(
        new Group.Change(
            Mirror.RISK_PREFIX + uid, "", Kind.MARKER, picture.riskOf(uid), date, true));
  }

  /** Tells the store of the changes that have lost, for a server that is restarted. */
  private void putUnstoredRisks() {
    List<String> uids = List.copyOf(unstoredRisks);
    unstoredRisks.clear();
    for (String uid : uids) {
      if (picture.riskOf(uid).isPositive()) {
        var _ =
            putRisk(uid, new Put.Date(nowMs.getAsLong(), Optional.empty()))
                .exceptionally(_ -> {
                  unstoredRisks.add(uid);
                  return null;
                });
      }
    }
  }

  /** Without a text it is a clearing. */
  private CompletableFuture<?> put(Pending item, @Nullable Cot text, Duration life, Put.Date date) {
    String uid = item.event.uid();
    int bytes = text == null ? 0 : text.xml().size();
    long growth = Math.max(0, mirror.growthBy(uid, bytes));
    mirror.room.add(growth, true);
    long share = item.event.kind() == Kind.ALERT ? 0 : bytes;
    boolean mayQueue = share == 0 || queued.take(item.source, share, QUEUED_BYTES);
    String payload = text == null ? "" : text.xml().toString();
    CompletableFuture<Stored> stored =
        group.put(
            new Group.Change(
                Mirror.KEY_PREFIX + uid, payload, item.event.kind(), life, date, mayQueue));
    if (mayQueue) {
      var _ =
          stored
              .thenCompose(Stored::outcome)
              .whenComplete((_, _) -> queued.add(item.source, -share));
    }
    return stored
        .whenComplete((_, _) -> mirror.room.add(-growth, true))
        .thenAccept(answer ->
            mirror.take(
                uid, new Mirror.Version(answer.stamp(), true, text, bytes, life), item.source));
  }

  /**
   * Dates are not exact, so a change names the stamp of an earlier one that was saved after it was
   * read.
   */
  private Put.Date dateOf(Pending item, Iterable<Pending> lane) {
    if (mirror.get(item.event.uid()) instanceof Mirror.Held held
        && held.isOwn
        && item.date.after().filter(seen -> seen.isAfter(held.stamp)).isEmpty()) {
      for (Pending earlier : lane) {
        if (!earlier.equals(item) && earlier.mayBeSaved && mayBe(held, earlier)) {
          return new Put.Date(item.date.atMs(), Optional.of(held.stamp));
        }
      }
    }
    return item.date;
  }

  private boolean mayBe(Mirror.Held held, Pending change) {
    return held.hash == null
        ? change.event.kind() == Kind.DELETION || nowMs.getAsLong() >= change.untilMs
        : held.hash == change.event.xml().hashCode();
  }

  @Override
  public boolean isReplaced(Pending item) {
    return switch (item.event.kind()) {
      case CHAT -> false;
      case DELETION -> picture.has(item.event.uid());
      default -> !picture.shows(item.event);
    };
  }

  @Override
  public void onEnded(Pending item) {
    Cot change = item.event;
    if (change.kind() == Kind.CHAT) {
      return;
    }
    String uid = change.uid();
    Duration left = Duration.ofMillis(item.untilMs - nowMs.getAsLong());
    boolean outlivesItsLoss =
        change.kind() != Kind.DELETION
            && left.isPositive()
            && mirror.get(uid) != null
            && !picture.shows(change);
    if (outlivesItsLoss) {
      // No other client has had it, but its sender shows it, even once the winner has expired.
      boolean isNews = picture.riskOf(uid).plus(RISK_SLACK).compareTo(left) < 0;
      picture.noteRisk(uid, left);
      if (isNews && unstoredRisks.add(uid)) {
        putUnstoredRisks();
      }
    }
    if ((outlivesItsLoss && !picture.has(uid))
        || ((!item.isStale || picture.has(uid))
            && !picture.agreesWith(change, item.source, item.readAt))) {
      item.source.correct(uid);
    }
  }

  void on(Event.Message message) {
    positions.on(message);
  }

  void onMerge() {
    heals.onMerge();
    if (hasFailed) {
      heals.giveUp();
    }
  }

  void onLeft() {
    outbox.setOpen(false);
    heals.giveUp();
  }

  void on(StoreEvent event) {
    switch (event) {
      case StoreEvent.SnapshotBegin _ -> {
        mirror.onSnapshotBegin();
        heals.onSnapshotBegin();
      }
      case StoreEvent.SnapshotEnd _ -> outbox.setOpen(true);
      case StoreEvent.Changed(Value value) -> on(value);
      case StoreEvent.Live(Event.Message _, Value value) -> on(value);
      case StoreEvent.Dropped(String _, String key, Stamp stamp) ->
          Mirror.uidOf(key, Mirror.KEY_PREFIX).ifPresent(uid -> mirror.drop(uid, stamp));
      case StoreEvent.Failed(String _, String reason) -> {
        hasFailed = true;
        heals.giveUp();
        outbox.setOpen(true);
        chat.announce("The map may be out of date: " + reason + ".");
      }
      case StoreEvent.CaughtUp _ -> onCaughtUp();
      case StoreEvent.Conflict(Value loser, Stamp _) -> onLoser(loser);
    }
  }

  private void onCaughtUp() {
    if (hasFailed) {
      // Its file may have been replaced, and only a snapshot shows what that has lost.
      hasFailed = false;
      group.watchAgain();
      chat.announce("The map is up to date again.");
      return;
    }
    int lost = mirror.onCaughtUp();
    heals.onCaughtUp();
    if (lost > 0) {
      chat.announce(
          "The node has lost the latest changes of %d markers, so those are undone."
              .formatted(lost));
    }
  }

  /** Whoever replaced it had not seen it, and so knew nothing of the clients that show it. */
  private void onLoser(Value loser) {
    Mirror.uidOf(loser.key(), Mirror.KEY_PREFIX)
        .ifPresent(
            uid -> picture.noteRisk(uid, Mirror.Version.of(uid, loser, group.device()).left()));
  }

  private void on(Value value) {
    Mirror.uidOf(value.key(), Mirror.RISK_PREFIX)
        .ifPresent(uid ->
            mirror.takeRisk(
                uid,
                value.expiresIn().orElse(Duration.ZERO),
                value.author().equals(group.device())));
    Mirror.uidOf(value.key(), Mirror.KEY_PREFIX)
        .ifPresent(uid -> {
          Mirror.Version version = Mirror.Version.of(uid, value, group.device());
          mirror.take(
              uid,
              version,
              version.event() == null ? Source.ELSEWHERE : outbox.sourceOf(version.event()));
        });
  }
}
