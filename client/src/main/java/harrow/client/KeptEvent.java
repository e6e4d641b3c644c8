package harrow.client;

import java.util.List;

/** What a client is told of a group's kept messages. A cursor is for {@link Keeping#follow}. */
public sealed interface KeptEvent {
  /** A message from the node's disk. A follower also gets those that the disk cannot take. */
  record Arrived(KeptMessage message, String cursor) implements KeptEvent {}

  /** A message in its view, for {@link Keeping#listen} alone. */
  record Live(Event.Message delivery, KeptMessage message) implements KeptEvent {}

  /**
   * A gap: this client goes without some messages of those authors. Expiry is only one reason.
   *
   * @param cursor empty in a {@link Keeping#log}
   * @param reason {@code expired}, {@code revoked}, {@code may_have_belonged}, or one after which
   *     they may still come: {@code out_of_reach}, {@code damaged} or, in a log, {@code pending}
   */
  record Expired(String group, List<String> authors, String cursor, String reason)
      implements KeptEvent {
    public Expired(String group, List<String> authors, String cursor) {
      this(group, authors, cursor, "expired");
    }
  }

  /** A follower has been told all that the node holds. It comes again after a failure is over. */
  record UpToDate(String group, String cursor) implements KeptEvent {}

  /** The node's disk has failed, and it keeps trying; or it has refused to be followed. */
  record Failed(String group, String reason) implements KeptEvent {}
}
