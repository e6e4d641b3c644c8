package harrow.cli.archive;

import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * When a recorder was told something, by its one clock.
 *
 * @param nth its place among all that it was told in that millisecond
 */
record Moment(long ms, int nth) {
  /** Earlier records date a kept message by its node's receipt, as does a backlog. */
  static Moment of(ObjectNode line) {
    long ms = line.path("since_ms").asLong(line.path("at_ms").asLong());
    ms = line.path("told_ms").asLong(line.path("received_ms").asLong(ms));
    return new Moment(ms, line.has("since_ms") ? Integer.MAX_VALUE : line.path("nth").asInt());
  }

  Moment next(long nowMs) {
    return new Moment(nowMs, nowMs == ms ? nth + 1 : 0);
  }
}
