package harrow.client;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A value for a key, and how to send its live message.
 *
 * @param clear the key loses its value; the payload is kept with the clearing
 * @param claim the name, claimed by this client, on whose behalf the value is put
 * @param hold how long the live message may wait for a view
 * @param view the id of the only view that the live message may go out in, if any
 * @param stamp that of the earlier put which this one repeats, if any
 * @param date see {@link #dated}
 * @param chain see {@link Send#inChain}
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
    Optional<Date> date,
    Optional<String> chain) {
  /**
   * When a change was made.
   *
   * @param atMs a past time on this client's clock, as for {@link Send#dated}
   * @param after the stamp that the key had then, if it is known
   */
  public record Date(long atMs, Optional<Stamp> after) {}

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
        Priority.NORMAL,
        Optional.empty(),
        Optional.empty());
  }

  /** Returns this put as a clearing of its key. */
  public Put clearing() {
    return with(it -> it.clear = true);
  }

  /** Returns this put with a lifetime, which is rounded up to whole seconds. */
  public Put expiringAfter(Duration lifetime) {
    return with(it -> it.expiry = Optional.of(lifetime));
  }

  /** Returns this put on behalf of a name, so that no will of an earlier claim replaces it. */
  public Put claimedBy(String name) {
    return with(it -> it.claim = Optional.of(name));
  }

  /** Returns this put with another limit on how long its live message is held. */
  public Put holdingFor(Duration hold) {
    return with(it -> it.hold = hold);
  }

  /** Returns this put with a live message for that view alone. The value is stored in any case. */
  public Put onlyInView(String id) {
    return with(it -> it.view = Optional.of(id));
  }

  /** Returns this put, which was stored under that stamp, as a repeat of its live message. */
  public Put again(Stamp earlier) {
    return with(it -> it.stamp = Optional.of(earlier));
  }

  /** Returns this put with another priority. */
  public Put withPriority(Priority priority) {
    return with(it -> it.priority = priority);
  }

  /**
   * Returns this put as a change that was made earlier. It loses to values that were put since, and
   * beats the one with the stamp {@code after} whatever the clocks say.
   */
  public Put dated(long atMs, Optional<Stamp> after) {
    return with(it -> it.date = Optional.of(new Date(atMs, after)));
  }

  /** See {@link Send#inChain}. */
  public Put inChain(String name) {
    return with(it -> it.chain = Optional.of(name));
  }

  private Put with(Consumer<Fields> change) {
    Fields fields = new Fields(this);
    change.accept(fields);
    return fields.build();
  }

  /** What the methods above may change. */
  private static final class Fields {
    boolean clear;
    Optional<Duration> expiry;
    Optional<String> claim;
    Duration hold;
    Optional<String> view;
    Optional<Stamp> stamp;
    Priority priority;
    Optional<Date> date;
    Optional<String> chain;
    private final Put from;

    Fields(Put from) {
      this.from = from;
      clear = from.clear;
      expiry = from.expiry;
      claim = from.claim;
      hold = from.hold;
      view = from.view;
      stamp = from.stamp;
      priority = from.priority;
      date = from.date;
      chain = from.chain;
    }

    Put build() {
      return new Put(
          from.group,
          from.key,
          from.payload,
          clear,
          expiry,
          claim,
          hold,
          view,
          stamp,
          priority,
          date,
          chain);
    }
  }
}
