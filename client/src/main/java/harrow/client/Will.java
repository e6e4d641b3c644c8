package harrow.client;

import java.time.Duration;
import java.util.Optional;

/**
 * What the node publishes when a claim ends unreleased. With a key it is put, and otherwise sent.
 *
 * @param expiry the value's lifetime, counted from the firing
 */
public record Will(
    Payload payload,
    Optional<String> key,
    boolean clear,
    Optional<Duration> expiry,
    Priority priority) {
  /** Returns a will that is sent as a plain message. */
  public static Will of(Payload payload) {
    return new Will(payload, Optional.empty(), false, Optional.empty(), Priority.NORMAL);
  }

  /** Returns this will as a value of that key. */
  public Will at(String key) {
    return new Will(payload, Optional.of(key), clear, expiry, priority);
  }

  /** Returns this will as a clearing of its key. */
  public Will clearing() {
    return new Will(payload, key, true, expiry, priority);
  }

  /** Returns this will with a lifetime, which is rounded up to whole seconds. */
  public Will expiringAfter(Duration lifetime) {
    return new Will(payload, key, clear, Optional.of(lifetime), priority);
  }

  /** Returns this will with another priority. */
  public Will withPriority(Priority priority) {
    return new Will(payload, key, clear, expiry, priority);
  }
}
