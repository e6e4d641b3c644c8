package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a group's long control frames wait, so that other groups can pass them (L17). All that the
 * group says after one waits behind it, so the group itself sees the order of L1.
 */
final class Siding {
  /** A second of the thinnest uplink. A longer frame always waits here, and leaves in slices. */
  static final int LONG_BYTES = Promised.LEAST_UPLINK_RATE;

  /** Shorter frames are not counted. A backlog of tails comes in longer ones. */
  static final int SHORT_BYTES = 1 << 10;

  /** What a group may put ahead of all messages at once, and then in each second. */
  private static final int BURST_BYTES = 64 << 10;

  private static final int BYTES_PER_SECOND = Promised.LEAST_UPLINK_RATE / 4;

  /** The key is a note's (L5). */
  record Waiting(byte[] frame, Urgency urgency, @Nullable Long key) {}

  private static final class Track {
    final ArrayDeque<Waiting> queue = new ArrayDeque<>(0);
    long bytes;
    long paidUpUs = LONG_AGO;
  }

  private final Map<String, Track> tracks = new HashMap<>();
  private final ArrayDeque<Track> turns = new ArrayDeque<>(0);

  /** The peer puts one frame together at a time: the first of this track, so far as it has left. */
  private @Nullable Track slicing;

  private int sliced;
  private long bytes;
  private long leftBytes;

  /** Counts a control frame of that length, and returns whether it is too much to go at once. */
  boolean exceedsShare(long nowUs, String group, int length) {
    tracks.values().removeIf(track -> track.queue.isEmpty() && track.paidUpUs < nowUs);
    Track track = tracks.computeIfAbsent(group, _ -> new Track());
    long paidUpUs = Math.max(track.paidUpUs, nowUs) + length * SECOND / BYTES_PER_SECOND;
    if (length > LONG_BYTES || paidUpUs - nowUs > BURST_BYTES * SECOND / BYTES_PER_SECOND) {
      return true;
    }
    track.paidUpUs = paidUpUs;
    return false;
  }

  void add(String group, Waiting waiting) {
    Track track = tracks.computeIfAbsent(group, _ -> new Track());
    if (track.queue.isEmpty()) {
      turns.add(track);
    }
    track.queue.add(waiting);
    count(track, weightOf(waiting));
  }

  /** The next frame or slice, from each group in turn. There must be one. */
  Waiting next() {
    Track track = turns.remove();
    while (slicing != null && track != slicing && isLong(track.queue.element())) {
      turns.add(track);
      track = turns.remove();
    }
    Waiting first = track.queue.element();
    Waiting next = isLong(first) ? slice(track, first) : first;
    if (track != slicing) {
      count(track, -weightOf(track.queue.remove()));
    }
    if (!track.queue.isEmpty()) {
      turns.add(track);
    }
    leftBytes += next.frame.length;
    return next;
  }

  private Waiting slice(Track track, Waiting whole) {
    int from = sliced;
    int to = Math.min(from + Slices.BYTES, whole.frame.length);
    slicing = to < whole.frame.length ? track : null;
    sliced = slicing == null ? 0 : to;
    return new Waiting(Slices.cut(whole.frame, from, to), whole.urgency, null);
  }

  private static boolean isLong(Waiting waiting) {
    return waiting.urgency != Urgency.MESSAGES && waiting.frame.length > LONG_BYTES;
  }

  private static int weightOf(Waiting waiting) {
    return waiting.frame.length + Outbound.QUEUED_OVERHEAD_BYTES;
  }

  private void count(Track track, int change) {
    leftBytes = bytes == 0 ? 0 : leftBytes;
    track.bytes += change;
    bytes += change;
  }

  /**
   * Whether more may leave while so much is in flight. Others wait for all of that, so it starts
   * slowly, and doubles in each round trip.
   */
  boolean isReady(int inFlightBytes) {
    return bytes > 0 && 2L * inFlightBytes < 4 * LONG_BYTES + leftBytes;
  }

  long bytes() {
    return bytes;
  }

  long bytesOf(@Nullable String group) {
    return bytes > 0 && tracks.get(group) instanceof Track track ? track.bytes : 0;
  }
}
