package harrow.node.clients;

import harrow.protocol.api.Address;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.kept.Cursor;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a client asks of its node. */
public sealed interface Request {
  /**
   * A client that has heard the group before says how far, and is told of any gap since. One that
   * is only passing does not make the device belong to the group.
   *
   * @param kept whether it takes the kept messages that its consumer has not had
   * @param consumer the name under which it acknowledges those, which may be empty
   * @param keptAfter how far it was told of those on its last connection
   */
  record Join(
      String group,
      Optional<Position> after,
      boolean passing,
      boolean kept,
      String consumer,
      @Nullable Cursor keptAfter)
      implements Request {
    public Join(String group, Optional<Position> after, boolean passing) {
      this(group, after, passing, !passing, "", null);
    }

    public Join(String group) {
      this(group, Optional.empty(), false);
    }
  }

  record Leave(String group) implements Request {}

  /** Ends the device's belonging to the group. */
  record Resign(String group, @Nullable String ref) implements Request {}

  /** A client that joined in passing makes the device belong after all. */
  record Belong(String group, @Nullable String ref) implements Request {}

  /** Asks whether the device belongs to the group, and changes nothing. */
  record AskBelongs(String group, String ref) implements Request {}

  /** An empty view stands for any, and an empty chain for none. */
  record Send(
      String group,
      String ref,
      Payload payload,
      long holdMs,
      int minMembers,
      boolean countsVisitors,
      Priority priority,
      String view,
      OptionalLong dateMs,
      String chain)
      implements Request {
    public static final long DEFAULT_HOLD_MS = 30_000;

    public Send(String group, String ref, Payload payload) {
      this(group, ref, payload, DEFAULT_HOLD_MS, 0);
    }

    public Send(String group, String ref, Payload payload, long holdMs, int minMembers) {
      this(group, ref, payload, holdMs, minMembers, Priority.NORMAL, "");
    }

    public Send(
        String group,
        String ref,
        Payload payload,
        long holdMs,
        int minMembers,
        Priority priority,
        String view) {
      this(group, ref, payload, holdMs, minMembers, priority, view, OptionalLong.empty());
    }

    public Send(
        String group,
        String ref,
        Payload payload,
        long holdMs,
        int minMembers,
        Priority priority,
        String view,
        OptionalLong dateMs) {
      this(group, ref, payload, holdMs, minMembers, true, priority, view, dateMs, "");
    }
  }

  record ForStore(StoreRequest request) implements Request {}

  /** The groups' lists of members are most of what an answer costs. */
  record Status(boolean withGroups, boolean withPeers) implements Request {}

  record Revoke(byte[] statement) implements Request {}

  /** Has the node read its credential again. */
  record Reload(@Nullable String ref) implements Request {}

  record Probe(Address address) implements Request {}
}
