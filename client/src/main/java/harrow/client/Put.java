package harrow.client;

import java.time.Duration;
import java.util.Optional;

/**
 * A value for a key, and how to send its live message.
 *
 * @param clear the key loses its value; the payload is kept with the clearing
 * @param claim the name, claimed by this client, on whose behalf the value is put
 * @param hold how long the live message may wait for a view
 * @param view the id of the only view that the live message may go out in, if any
 * @param stamp that of the earlier put which this one repeats, if any
 * @param date see {@link #dated}
 */
public record Put(
    String group,
    String key,
    Payload payload,
    boolean clear,
    Optional<Duration> expiry,
    Optional<String> claim,
    Duration hold,
    Optional<String> view,
    Optional<Stamp> stamp,
    Priority priority,
    Optional<Date> date) {
  /**
   * When a change was made.
   *
   * @param atMs a past time on this client's clock, as for {@link Send#dated}
   * @param after the stamp that the key had then, if it is known
   */
  public record Date(long atMs, Optional<Stamp> after) {}

  /** A put without a date. */
  public Put(
      String group,
      String key,
      Payload payload,
      boolean clear,
      Optional<Duration> expiry,
      Optional<String> claim,
      Duration hold,
      Optional<String> view,
      Optional<Stamp> stamp,
      Priority priority) {
    this(group, key, payload, clear, expiry, claim, hold, view, stamp, priority, Optional.empty());
  }

  /** Returns a put that never expires, with a live message that is held for up to 30 s. */
  public static Put of(String group, String key, Payload payload) {
    return new Put(
        group,
        key,
        payload,
        false,
        Optional.empty(),
        Optional.empty(),
        Duration.ofSeconds(30),
        Optional.empty(),
        Optional.empty(),
        Priority.NORMAL);
  }

  /** Returns this put as a clearing of its key. */
  public Put clearing() {
    return new Put(group, key, payload, true, expiry, claim, hold, view, stamp, priority, date);
  }

  /** Returns this put with a lifetime, which is rounded up to whole seconds. */
  public Put expiringAfter(Duration lifetime) {
    return new Put(
        group,
        key,
        payload,
        clear,
        Optional.of(lifetime),
        claim,
        hold,
        view,
        stamp,
        priority,
        date);
  }

  /** Returns this put on behalf of a name, so that no will of an earlier claim replaces it. */
  public Put claimedBy(String name) {
    return new Put(
        group, key, payload, clear, expiry, Optional.of(name), hold, view, stamp, priority, date);
  }

  /** Returns this put with another limit on how long its live message is held. */
  public Put holdingFor(Duration hold) {
    return new Put(group, key, payload, clear, expiry, claim, hold, view, stamp, priority, date);
  }

  /** Returns this put with a live message for that view alone. The value is stored in any case. */
  public Put onlyInView(String id) {
    return new Put(
        group, key, payload, clear, expiry, claim, hold, Optional.of(id), stamp, priority, date);
  }

  /** Returns this put, which was stored under that stamp, as a repeat of its live message. */
  public Put again(Stamp earlier) {
    return new Put(
        group,
        key,
        payload,
        clear,
        expiry,
        claim,
        hold,
        view,
        Optional.of(earlier),
        priority,
        date);
  }

  /** Returns this put with another priority. */
  public Put withPriority(Priority priority) {
    return new Put(group, key, payload, clear, expiry, claim, hold, view, stamp, priority, date);
  }

  /**
   * Returns this put as a change that was made earlier. It loses to values that were put since, and
   * beats the one with the stamp {@code after} whatever the clocks say.
   */
  public Put dated(long atMs, Optional<Stamp> after) {
    return new Put(
        group,
        key,
        payload,
        clear,
        expiry,
        claim,
        hold,
        view,
        stamp,
        priority,
        Optional.of(new Date(atMs, after)));
  }
}
