package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Stamp;
import harrow.client.Value;
import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Picture}'s markers a function of the store: each is the value of its key with
 * the highest stamp. A node may come back with less than it had. What it does not tell again in a
 * new snapshot stands until it has caught up, since it is most likely just fetching it.
 */
final class Mirror {
  static final String KEY_PREFIX = "tak/";

  /**
   * A clearing under this expires when the marker would have, had no briefer one replaced it. So a
   * server that has been restarted still knows that a client may show the earlier one.
   */
  static final String RISK_PREFIX = "tak-replaced/";

  private static final Set<Kind> KINDS = Set.of(Kind.MARKER, Kind.ALERT, Kind.DELETION);

  /** It is as good as for ever, and no sum overflows. */
  private static final Duration NO_EXPIRY = Duration.ofDays(36_600);

  /**
   * One value of a marker's key.
   *
   * @param isOwn whether this node's device has put it
   * @param event null if it is a clearing, or nothing that a client may be given
   * @param left its time left. That of a clearing is how long a client may still show the marker.
   */
  record Version(Stamp stamp, boolean isOwn, @Nullable Cot event, int bytes, Duration left) {
    static Version of(String uid, Value value, String device) {
      Cot event =
          value.cleared()
              ? null
              : CotParser.find(value.payload(), KINDS)
                  .filter(each -> each.uid().equals(uid))
                  .orElse(null);
      // A revocation does not say how long the marker that it clears was to last.
      Duration cleared = value.revoked().isPresent() ? Cot.MAX_LIFETIME : Duration.ZERO;
      Duration left =
          event != null
              ? value.expiresIn().orElse(NO_EXPIRY)
              : value.expiresIn().filter(_ -> value.cleared() && cleared.isZero()).orElse(cleared);
      return new Version(
          value.stamp(),
          value.author().equals(device),
          event,
          value.payload().bytes().length,
          left);
    }
  }

  /** What is remembered of a key's value. Its text is in the picture. */
  static final class Held {
    final Stamp stamp;
    final boolean isOwn;

    /** The hash of its event's text, if it has one. */
    final @Nullable Integer hash;

    private final long untilMs;
    private long payloadBytes;
    private long snapshot;

    /** The node's own value while that is lower, and when it was told. */
    private @Nullable Version lower;

    private long lowerMs;

    private Held(Version version, long nowMs) {
      stamp = version.stamp;
      isOwn = version.isOwn;
      hash = version.event == null ? null : version.event.xml().hashCode();
      untilMs = version.event == null ? Long.MAX_VALUE : nowMs + version.left.toMillis();
      payloadBytes = version.bytes;
    }
  }

  final MapRoom room = new MapRoom();

  /** The store bounds them. */
  private final Map<String, Held> byUid = new HashMap<>();

  private final Map<String, Long> risksUntilMs = new HashMap<>();
  private final Picture picture;
  private final LongSupplier nowMs;
  private long snapshot;
  private long recountMs;

  Mirror(Picture picture, LongSupplier nowMs) {
    this.picture = picture;
    this.nowMs = nowMs;
  }

  static Optional<String> uidOf(String key, String prefix) {
    return key.startsWith(prefix) && key.length() > prefix.length()
        ? Optional.of(key.substring(prefix.length()))
        : Optional.empty();
  }

  /** Takes a value under {@link #RISK_PREFIX}. */
  void takeRisk(String uid, Duration left, boolean isOwn) {
    if (!risksUntilMs.containsKey(uid)) {
      room.add(bytesOf(uid, RISK_PREFIX.length()), isOwn);
    }
    risksUntilMs.merge(uid, nowMs.getAsLong() + left.toMillis(), Math::max);
    picture.noteRisk(uid, left);
  }

  /** For how long the store says that a client may show a version that has been replaced. */
  Duration storedRiskOf(String uid) {
    long now = nowMs.getAsLong();
    return Duration.ofMillis(Math.max(0, risksUntilMs.getOrDefault(uid, now) - now));
  }

  @Nullable Held get(String uid) {
    return byUid.get(uid);
  }

  /** Takes a value that the node has. The source is the client that has sent it, if known. */
  void take(String uid, Version version, Source source) {
    Held held = byUid.get(uid);
    if (held == null || version.stamp.isAfter(held.stamp)) {
      replace(uid, version, source);
    } else if (version.stamp.equals(held.stamp)) {
      held.snapshot = snapshot;
      held.lower = null;
    } else if (held.snapshot != snapshot
        && (held.lower == null || version.stamp.isAfter(held.lower.stamp))) {
      held.lower = version;
      held.lowerMs = nowMs.getAsLong();
    }
  }

  private void replace(String uid, Version version, Source source) {
    forget(uid);
    Held held = new Held(version, nowMs.getAsLong());
    held.snapshot = snapshot;
    byUid.put(uid, held);
    room.add(bytesOf(uid, held.payloadBytes), held.isOwn);
    if (version.event != null && version.left.isPositive()) {
      picture.show(version.event, source, version.left);
    } else {
      picture.withdraw(uid, source, version.left);
    }
  }

  private void forget(String uid) {
    if (byUid.remove(uid) instanceof Held old) {
      room.add(-bytesOf(uid, old.payloadBytes), old.isOwn);
    }
  }

  /** A revocation has voided the value with that stamp. */
  void drop(String uid, Stamp stamp) {
    if (byUid.get(uid) instanceof Held held && held.stamp.equals(stamp)) {
      remove(uid);
    } else if (byUid.get(uid) instanceof Held held
        && held.lower != null
        && held.lower.stamp.equals(stamp)) {
      held.lower = null;
    }
  }

  private void remove(String uid) {
    forget(uid);
    picture.withdraw(uid, Source.ELSEWHERE, Duration.ZERO);
  }

  void onSnapshotBegin() {
    snapshot++;
    byUid.values().forEach(held -> held.lower = null);
  }

  /** The node has told all that it can get. Returns how many keys had changes that it has lost. */
  int onCaughtUp() {
    List<Map.Entry<String, Held>> lost =
        byUid.entrySet().stream()
            .filter(each -> each.getValue().snapshot != snapshot)
            .map(each -> Map.entry(each.getKey(), each.getValue()))
            .toList();
    for (Map.Entry<String, Held> each : lost) {
      if (each.getValue().lower
          instanceof Version(var stamp, var isOwn, var event, var bytes, var had)) {
        long leftMs = Math.max(0, had.toMillis() - (nowMs.getAsLong() - each.getValue().lowerMs));
        replace(
            each.getKey(),
            new Version(stamp, isOwn, event, bytes, Duration.ofMillis(leftMs)),
            Source.ELSEWHERE);
      } else {
        remove(each.getKey());
      }
    }
    return lost.size();
  }

  /** By how much this device's markers would grow with that payload. */
  long growthBy(String uid, int payloadBytes) {
    return bytesOf(uid, payloadBytes)
        - (byUid.get(uid) instanceof Held held && held.isOwn ? bytesOf(uid, held.payloadBytes) : 0);
  }

  /** No event marks an expiry, so the room that those free is looked for, once a second at most. */
  void recount() {
    long now = nowMs.getAsLong();
    if (now >= recountMs) {
      recountMs = now + 1000;
      for (Held held : byUid.values()) {
        if (now >= held.untilMs) {
          room.add(-held.payloadBytes, held.isOwn);
          held.payloadBytes = 0;
        }
      }
    }
  }

  private static long bytesOf(String uid, long payloadBytes) {
    return MapRoom.of(KEY_PREFIX.length() + uid.getBytes(UTF_8).length + payloadBytes);
  }
}
