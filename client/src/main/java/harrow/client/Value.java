package harrow.client;

import java.time.Duration;
import java.util.Optional;

/**
 * One value of a key.
 *
 * @param author the device whose node stamped and signed it
 * @param cleared the key has no value from this stamp on, because it was cleared or has expired
 * @param expiresIn the most time that it had left when the node told of it
 * @param revoked the device whose revocation has cleared the key, if that is what did
 * @param freshFor the least time that it had left, which is zero once a holder has been rebooted
 * @param presumed it is a will that a restarted node found on its disk, and may have been discarded
 * @param unknown a revocation has uncovered a value from before this device joined, and no member
 *     that has its payload has been in reach; it is {@code cleared} until one is
 */
public record Value(
    String group,
    String key,
    Stamp stamp,
    String author,
    boolean cleared,
    Payload payload,
    Optional<Duration> expiresIn,
    Optional<String> revoked,
    Optional<Duration> freshFor,
    boolean presumed,
    boolean unknown) {
  /** One that a client has put, and whose time left is exact. */
  public Value(
      String group,
      String key,
      Stamp stamp,
      String author,
      boolean cleared,
      Payload payload,
      Optional<Duration> expiresIn) {
    this(
        group,
        key,
        stamp,
        author,
        cleared,
        payload,
        expiresIn,
        Optional.empty(),
        expiresIn,
        false,
        false);
  }
}
