package harrow.client;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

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
 * @param chain see {@link #inChain}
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
    Optional<String> token,
    Optional<String> chain) {
  /** Rejects negative settings. */
  public Send {
    if (hold.isNegative() || minMembers < 1 || resends < 0) {
      throw new IllegalArgumentException("hold and resends start at 0, and minMembers at 1");
    }
  }

  /** Returns a send that is held for up to 30 s, goes to a view of any size, and is sent once. */
  public static Send of(String group, Payload payload) {
    return new Send(
        group,
        payload,
        Duration.ofSeconds(30),
        1,
        0,
        Priority.NORMAL,
        Optional.empty(),
        OptionalLong.empty(),
        true,
        Optional.empty(),
        Optional.empty());
  }

  /** Returns a send of text, as {@link #of} does. */
  public static Send text(String group, String text) {
    return of(group, new Payload.Text(text));
  }

  /** Returns this send with another limit on how long it is held. */
  public Send holdingFor(Duration hold) {
    return with(it -> it.hold = hold);
  }

  /** Returns this send, held until the view has this many members, the sender included. */
  public Send toAtLeast(int members) {
    return with(it -> it.minMembers = members);
  }

  /**
   * Returns this send, for which others that are only passing do not make up {@link #toAtLeast}.
   */
  public Send notCountingVisitors() {
    return with(it -> it.countsVisitors = false);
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
    return with(it -> it.resends = times);
  }

  /** Returns this send with another priority. */
  public Send withPriority(Priority priority) {
    return with(it -> it.priority = priority);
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
    return with(it -> it.view = Optional.of(id));
  }

  /**
   * Returns this send with a date: a past time on this client's clock, which each receiver is told
   * on its own, however long the message has waited.
   */
  public Send dated(long atMs) {
    return with(it -> it.dateMs = OptionalLong.of(atMs));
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
    return with(it -> it.token = Optional.of(token));
  }

  /**
   * Returns this send, which the node refuses if it has itself refused an earlier send or put in
   * that chain, or its disk has left one in doubt. So none passes the second copy of another.
   *
   * @param name up to 64 bytes; take a new one after a failure
   */
  public Send inChain(String name) {
    return with(it -> it.chain = Optional.of(name));
  }

  Send withPayload(Payload payload) {
    return with(it -> it.payload = payload);
  }

  private Send with(Consumer<Fields> change) {
    Fields fields = new Fields(this);
    change.accept(fields);
    return fields.build();
  }

  /** What the methods above may change. */
  private static final class Fields {
    Payload payload;
    Duration hold;
    int minMembers;
    int resends;
    Priority priority;
    Optional<String> view;
    OptionalLong dateMs;
    boolean countsVisitors;
    Optional<String> token;
    Optional<String> chain;
    private final Send from;

    Fields(Send from) {
      this.from = from;
      payload = from.payload;
      hold = from.hold;
      minMembers = from.minMembers;
      resends = from.resends;
      priority = from.priority;
      view = from.view;
      dateMs = from.dateMs;
      countsVisitors = from.countsVisitors;
      token = from.token;
      chain = from.chain;
    }

    Send build() {
      return new Send(
          from.group,
          payload,
          hold,
          minMembers,
          resends,
          priority,
          view,
          dateMs,
          countsVisitors,
          token,
          chain);
    }
  }
}
