package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The topics that stay at this bridge, and their retained messages, which are in memory only. */
public final class LocalTopics {
  /** Where a Mosquitto that bridges in says whether its link is up. */
  private static final String MOSQUITTO_NOTICES = "$SYS/broker/connection/#";

  /** Overflow refuses the newest. */
  private static final long MOST_RETAINED_BYTES = 16 << 20;

  private static final int ENTRY_BYTES = 256;

  private final List<String> filters = new ArrayList<>(List.of(MOSQUITTO_NOTICES));
  private final NavigableMap<String, Dated> retained = new TreeMap<>();
  private long bytes;
  private long sweepAtMs = Long.MIN_VALUE;

  /**
   * Keeps local what these topic filters match.
   *
   * @throws IllegalArgumentException if one is not a filter, or is the bridge's own
   */
  public LocalTopics(List<String> chosen) {
    for (String filter : chosen) {
      if (!Topics.isFilter(filter) || Topics.firstLevel(filter).equals(Topics.RESERVED)) {
        throw new IllegalArgumentException(
            "--local takes a topic filter outside $harrow, such as 'tele/#', and not: " + filter);
      }
      filters.add(filter);
    }
  }

  /** Whether all that this topic or filter matches is local. */
  boolean covers(String topic) {
    for (String filter : filters) {
      if (Topics.matches(filter, topic)) {
        return true;
      }
    }
    return false;
  }

  /** Whether some local topics begin as this filter does. */
  boolean sharesFirstLevel(String filter) {
    return filters.stream().map(Topics::firstLevel).anyMatch(Topics.firstLevel(filter)::equals);
  }

  /** Retains it if it asks for that. The bridge's own notices always have room. */
  Verdict keep(Publication publication, long nowMs) {
    if (!publication.retain()) {
      return Verdict.SUCCESS;
    }
    if (bytes + bytesOf(publication) > MOST_RETAINED_BYTES && nowMs >= sweepAtMs) {
      sweep(nowMs);
    }
    Dated old = retained.get(publication.topic());
    long growth = bytesOf(publication) - (old == null ? 0 : bytesOf(old.publication()));
    if (growth > 0
        && bytes + growth > MOST_RETAINED_BYTES
        && !publication.group().equals(Topics.RESERVED)) {
      return new Verdict(PubAck.QUOTA_EXCEEDED, "16 MiB are already retained on local topics");
    }
    bytes += growth;
    retained.compute(
        publication.topic(),
        (_, _) -> publication.isEmpty() ? null : new Dated(publication, nowMs));
    return Verdict.SUCCESS;
  }

  /** Expiries count whole seconds, so it need not be done more often. */
  private void sweep(long nowMs) {
    sweepAtMs = nowMs + 1000;
    retained.values().removeIf(dated -> dated.at(nowMs).isEmpty());
    bytes = retained.values().stream().mapToLong(dated -> bytesOf(dated.publication())).sum();
  }

  Stream<Publication> retained(String filter, long nowMs) {
    return Topics.select(retained, filter).flatMap(dated -> dated.at(nowMs).stream());
  }

  private static long bytesOf(Publication publication) {
    return publication.isEmpty() ? 0 : ENTRY_BYTES + publication.packetBytes(1);
  }
}
