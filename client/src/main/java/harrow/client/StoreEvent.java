package harrow.client;

/** What a {@linkplain Store#watch watcher} is told. For each key, the highest stamp counts. */
public sealed interface StoreEvent {
  /** Every key on the node's disk follows. This comes again after each rejoining. */
  record SnapshotBegin(String group) implements StoreEvent {}

  /** The node's disk holds this value. */
  record Changed(Value value) implements StoreEvent {}

  /**
   * The key's value, whose stamp is {@code winner}, is not known to have seen this one, so its
   * author never chose to replace it. Each {@link Changed} is followed by all that its key has.
   */
  record Conflict(Value loser, Stamp winner) implements StoreEvent {}

  /** A value was delivered in the group's order. Its key may already have a higher stamp. */
  record Live(Event.Message message, Value value) implements StoreEvent {}

  /** Every key on the node's disk has been told. */
  record SnapshotEnd(String group) implements StoreEvent {}

  /** All that the node's neighbours in its view held has been told too. */
  record CaughtUp(String group) implements StoreEvent {}

  /** The value with this stamp is void, because of a revocation. A lower one may follow. */
  record Dropped(String group, String key, Stamp stamp) implements StoreEvent {}

  /** The node's disk has failed, so only live values can be relied on until {@link CaughtUp}. */
  record Failed(String group, String reason) implements StoreEvent {}
}
