package harrow.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * A message that its sender asked to have kept.
 *
 * @param id the same at every node, for good
 * @param from its author's device
 * @param proved whether {@code from} is; it no longer is once that device has been revoked
 * @param sent by its author's clock
 * @param received by this node's clock
 * @param late whether it came after its view
 * @param key that under which it replaces its author's earlier message, if any
 */
public record KeptMessage(
    String group,
    String id,
    String from,
    boolean proved,
    Instant sent,
    Instant received,
    boolean late,
    Duration expiresIn,
    Optional<String> key,
    Optional<KeptFile> file,
    Payload payload) {
  /** Returns whether it is late, or has expired on its way. */
  public boolean mayBeStale() {
    return late || expiresIn.isZero();
  }

  KeptMessage expiringIn(Duration left) {
    return new KeptMessage(group, id, from, proved, sent, received, late, left, key, file, payload);
  }
}
