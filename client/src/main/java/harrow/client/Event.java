package harrow.client;

import java.util.List;
import java.util.OptionalLong;

/** What a {@link Client} tells its listener, in the order in which it happened. */
public sealed interface Event {
  /** The node has accepted this client: first of all events, and again after each reconnection. */
  record Connected(String node) implements Event {}

  /** The node is gone. A {@link Left} follows for each group, and the client keeps redialling. */
  record Disconnected() implements Event {}

  /**
   * The group has a new member list and a new key.
   *
   * @param view an opaque id, never reused
   * @param movedWith the members that, if they install this view, come straight from the same view
   *     as {@code me}, having delivered exactly the same messages in it
   * @param keyId a one-way fingerprint of the key that this node installed
   * @param nextSeq the number of the first message that this client will get in the view
   */
  record View(
      String group,
      String view,
      Member me,
      List<Member> members,
      List<Member> movedWith,
      String keyId,
      long nextSeq)
      implements Event {}

  /**
   * This client may have missed messages. It follows the {@link View} that shows this.
   *
   * @param reason {@link #SPLIT}, {@link #MERGE} or {@link #REJOIN}
   * @param devices the names on the other side, which others may have joined meanwhile
   */
  record Gap(String group, String view, String reason, List<String> devices) implements Event {
    /** The devices are out of touch, and what they send does not arrive. */
    public static final String SPLIT = "split";

    /** The devices come from a view that this member was not in. */
    public static final String MERGE = "merge";

    /** This client was away: it was too slow, or its connection or its node had ended. */
    public static final String REJOIN = "rejoin";
  }

  /** The view is ending. Sends are held until the next one. */
  record Rekeying(String group) implements Event {}

  /**
   * A delivery. Senders receive their own messages too.
   *
   * @param seq 1, 2, … within the view, without gaps
   * @param proved whether {@code from} is; if not, any member may have sent it under that name
   * @param dateMs its {@linkplain Send#dated date} on this client's clock, if it was sent with one
   * @param sureDateMs the same, but for its wait in the network, which is only an estimate
   * @param earliestDateMs the earliest that it can be, while the other two are the latest
   * @param presumed it is a will that a restarted node found on its disk, and may have been
   *     discarded
   */
  record Message(
      String group,
      String view,
      long seq,
      Member from,
      boolean proved,
      Payload payload,
      OptionalLong dateMs,
      OptionalLong sureDateMs,
      OptionalLong earliestDateMs,
      boolean presumed)
      implements Event {
    /** One that is no presumed will. */
    public Message(
        String group,
        String view,
        long seq,
        Member from,
        boolean proved,
        Payload payload,
        OptionalLong dateMs,
        OptionalLong sureDateMs,
        OptionalLong earliestDateMs) {
      this(group, view, seq, from, proved, payload, dateMs, sureDateMs, earliestDateMs, false);
    }

    /** One whose age has no upper bound. */
    public Message(
        String group,
        String view,
        long seq,
        Member from,
        boolean proved,
        Payload payload,
        OptionalLong dateMs,
        OptionalLong sureDateMs) {
      this(group, view, seq, from, proved, payload, dateMs, sureDateMs, OptionalLong.empty());
    }

    /** An unproved delivery without a date. */
    public Message(String group, String view, long seq, Member from, Payload payload) {
      this(group, view, seq, from, false, payload, OptionalLong.empty(), OptionalLong.empty());
    }
  }

  /**
   * A member says, under its signature, that a message in its name was not its own.
   *
   * @param seq of that message, or 0 if the member had another order of that view than others
   */
  record Forgery(String group, String view, long seq, Member from) implements Event {}

  /**
   * The membership is over.
   *
   * @param reason the node's, such as {@code slow}, or else {@link #DISCONNECTED}
   * @param confirmed every other member has stopped sending under the key that this node held
   */
  record Left(String group, String reason, boolean confirmed) implements Event {
    /** The reason when the node went away. The client rejoins by itself when the node is back. */
    public static final String DISCONNECTED = "disconnected";

    /** The reason when the node is stopping politely. The client rejoins after this too. */
    public static final String SHUTDOWN = "shutdown";

    /** The reason when the listener fell too far behind. The program may join again. */
    public static final String SLOW = "slow";

    /** Returns whether the node is going or gone, so that the client will rejoin by itself. */
    public boolean nodeWentAway() {
      return reason.equals(DISCONNECTED) || reason.equals(SHUTDOWN);
    }
  }

  /** The node objected to something that no future is waiting for. */
  record Problem(String reason) implements Event {}
}
