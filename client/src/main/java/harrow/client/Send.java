package harrow.client;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A message, and how to send it.
 *
 * @param hold how long it may wait for a rekey, or for {@code minMembers}; zero refuses instead
 * @param minMembers it is held until the view is this large
 * @param resends how many times it is sent again after coming back {@link Outcome.Unknown}
 * @param priority one client's messages to a group keep their order only within a priority
 * @param view the id of the only view that it may go out in, if any
 * @param dateMs see {@link #dated}
 * @param countsVisitors see {@link #notCountingVisitors}
 * @param token see {@link #once}
 */
public record Send(
    String group,
    Payload payload,
    Duration hold,
    int minMembers,
    int resends,
    Priority priority,
    Optional<String> view,
    OptionalLong dateMs,
    boolean countsVisitors,
    Optional<String> token) {
  /** Rejects negative settings. */
  public Send {
    if (hold.isNegative() || minMembers < 1 || resends < 0) {
      throw new IllegalArgumentException("hold and resends start at 0, and minMembers at 1");
    }
  }

  /** A send for which every member counts. */
  public Send(
      String group,
      Payload payload,
      Duration hold,
      int minMembers,
      int resends,
      Priority priority,
      Optional<String> view,
      OptionalLong dateMs) {
    this(group, payload, hold, minMembers, resends, priority, view, dateMs, true, Optional.empty());
  }

  /** A send without a date. */
  public Send(
      String group,
      Payload payload,
      Duration hold,
      int minMembers,
      int resends,
      Priority priority,
      Optional<String> view) {
    this(group, payload, hold, minMembers, resends, priority, view, OptionalLong.empty());
  }

  /** Returns a send that is held for up to 30 s, goes to a view of any size, and is sent once. */
  public static Send of(String group, Payload payload) {
    return new Send(
        group, payload, Duration.ofSeconds(30), 1, 0, Priority.NORMAL, Optional.empty());
  }

  /** Returns a send of text, as {@link #of} does. */
  public static Send text(String group, String text) {
    return of(group, new Payload.Text(text));
  }

  /** Returns this send with another limit on how long it is held. */
  public Send holdingFor(Duration hold) {
    return new Send(
        group, payload, hold, minMembers, resends, priority, view, dateMs, countsVisitors, token);
  }

  /** Returns this send, held until the view has this many members, the sender included. */
  public Send toAtLeast(int members) {
    return new Send(
        group, payload, hold, members, resends, priority, view, dateMs, countsVisitors, token);
  }

  /**
   * Returns this send, for which others that are only passing do not make up {@link #toAtLeast}.
   */
  public Send notCountingVisitors() {
    return new Send(
        group, payload, hold, minMembers, resends, priority, view, dateMs, false, token);
  }

  /**
   * Returns this send, sent again up to this many times while it comes back unknown.
   *
   * <p>The payload gains a mark by which {@link Repeats} drops second copies. A resend may be read
   * by members that joined since, and may arrive after messages that were sent later. So it is off
   * by default: turn it on where a loss is worse than that. How many messages it saves was not
   * measured. journal/client-library.md explains the mark.
   */
  public Send resending(int times) {
    return new Send(
        group, payload, hold, minMembers, times, priority, view, dateMs, countsVisitors, token);
  }

  /** Returns this send with another priority. */
  public Send withPriority(Priority priority) {
    return new Send(
        group, payload, hold, minMembers, resends, priority, view, dateMs, countsVisitors, token);
  }

  /**
   * Returns this send, to be kept only if it is saved in the view with this id. Its live copy goes
   * out in no other, but those who are away read it later all the same.
   */
  public Send liveOnlyInView(String id) {
    return onlyInView("live:" + id);
  }

  /** Returns this send, refused unless it goes out in the view with this id. It cannot be kept. */
  public Send onlyInView(String id) {
    return new Send(
        group,
        payload,
        hold,
        minMembers,
        resends,
        priority,
        Optional.of(id),
        dateMs,
        countsVisitors,
        token);
  }

  /**
   * Returns this send with a date: a past time on this client's clock, which each receiver is told
   * on its own, however long the message has waited.
   */
  public Send dated(long atMs) {
    return new Send(
        group,
        payload,
        hold,
        minMembers,
        resends,
        priority,
        view,
        OptionalLong.of(atMs),
        countsVisitors,
        token);
  }

  /**
   * Returns this send, which {@link Keeping} may be given any number of times, by any run of any
   * program on this device. The node saves the first, and answers the others with that one's {@link
   * Saved}, for a day longer than it is kept. It refuses another payload under the same token, and
   * a send with a token that is not kept.
   *
   * @param token up to 256 bytes that no other message of this device in the group has
   */
  public Send once(String token) {
    return new Send(
        group,
        payload,
        hold,
        minMembers,
        resends,
        priority,
        view,
        dateMs,
        countsVisitors,
        Optional.of(token));
  }

  Send withPayload(Payload payload) {
    return new Send(
        group, payload, hold, minMembers, resends, priority, view, dateMs, countsVisitors, token);
  }
}
