package harrow.node.clients;

import harrow.protocol.api.Send;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Sends for a membership that cannot begin until the last one has ended. Full, it refuses. */
final class Parked {
  private static final int MAX_SENDS = 1024;
  private static final long MAX_BYTES = 4 << 20;

  private record Entry(Send send, long sinceUs) {
    long expiresUs() {
      return sinceUs + Math.min(send.holdMs(), Integer.MAX_VALUE) * 1000;
    }
  }

  private final String group;
  private final Sends sends;
  private final List<Entry> entries = new ArrayList<>();
  private long bytes;

  Parked(String group, Sends sends) {
    this.group = group;
    this.sends = sends;
  }

  void add(long nowUs, Send send) {
    if (!Headroom.admits(send.priority(), entries.size(), MAX_SENDS)
        || !Headroom.admits(send.priority(), bytes, MAX_BYTES)) {
      sends.refuse(group, send, "too many sends are held; wait for their outcomes");
    } else {
      entries.add(new Entry(send, nowUs));
      bytes += send.payload().bytes().length;
    }
  }

  /** Refuses what has been held for too long, and returns when the next will have been. */
  long expire(long nowUs) {
    if (entries.isEmpty()) {
      return Long.MAX_VALUE;
    }
    refuse(entry -> entry.expiresUs() <= nowUs, "hold_ms passed before the group had a view");
    return entries.stream().mapToLong(Entry::expiresUs).min().orElse(Long.MAX_VALUE);
  }

  Held held() {
    return new Held(entries.size(), "the group has no view yet");
  }

  void refuseAllOf(Session session, String reason) {
    refuse(entry -> entry.send.client() == session.id, reason);
  }

  /** Removes all, by priority and then in order of arrival, each with what is left of its time. */
  List<Send> release(long nowUs) {
    List<Send> released = new ArrayList<>();
    for (Entry entry : entries) {
      Send send = entry.send;
      long holdMs = Math.max(0, send.holdMs() - (nowUs - entry.sinceUs) / 1000);
      released.add(send.withHoldMs(holdMs));
    }
    released.sort(Comparator.comparing(Send::priority));
    entries.clear();
    bytes = 0;
    return released;
  }

  private void refuse(Predicate<Entry> which, String reason) {
    for (Entry entry : entries.stream().filter(which).toList()) {
      bytes -= entry.send.payload().bytes().length;
      sends.refuse(group, entry.send, reason);
    }
    entries.removeIf(which);
  }
}
