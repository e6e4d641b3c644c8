package harrow.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A message that its sender asked to have kept.
 *
 * @param id the same at every node, for good
 * @param from its author's device
 * @param proved whether {@code from} is; it no longer is once that device has been revoked
 * @param sent by its author's clock
 * @param received by this node's clock
 * @param late whether it came after its view
 * @param expiresIn the most time that it can have left
 * @param key that under which it replaces its author's earlier message, if any
 * @param replaces the last with that key in each of its author's last other feeds
 * @param conflicts others with that author and key, which may have expired. Their author had lost
 *     its disk between them and this one, so nobody knows which is the later.
 * @param unordered whether it may be older than some of its author's that came before it
 * @param freshFor the least time that it has left, which is zero once a holder has been rebooted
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
    Payload payload,
    List<String> replaces,
    List<String> conflicts,
    boolean unordered,
    Duration freshFor) {
  public KeptMessage(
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
    this(
        group, id, from, proved, sent, received, late, expiresIn, key, file, payload, List.of(),
        List.of(), false, expiresIn);
  }

  /** Returns whether it shows that one to be outdated. The node may know of more that are. */
  public boolean replaces(KeptMessage other) {
    return key.isPresent()
        && key.equals(other.key)
        && from.equals(other.from)
        && !id.equals(other.id)
        && covers(other.id);
  }

  /** Whether it is that message, or comes after it among those with its key. */
  boolean covers(String otherId) {
    KeptIds.Id other = KeptIds.Id.of(otherId);
    return Stream.concat(Stream.of(id), replaces.stream())
        .map(KeptIds.Id::of)
        .anyMatch(last -> last.feed().equals(other.feed()) && last.number() >= other.number());
  }

  /** Returns whether it is late, or may have expired. */
  public boolean mayBeStale() {
    return late || freshFor.isZero();
  }

  KeptMessage expiringIn(Duration left) {
    Duration fresh = freshFor.minus(expiresIn.minus(left));
    return new KeptMessage(
        group,
        id,
        from,
        proved,
        sent,
        received,
        late,
        left,
        key,
        file,
        payload,
        replaces,
        conflicts,
        unordered,
        fresh.isNegative() ? Duration.ZERO : fresh);
  }

  KeptMessage withoutPayload() {
    return new KeptMessage(
        group,
        id,
        from,
        proved,
        sent,
        received,
        late,
        expiresIn,
        key,
        file,
        Payload.of(new byte[0]),
        replaces,
        conflicts,
        unordered,
        freshFor);
  }
}
