package harrow.node.clients;

/** The way to one client. No method may call back into the {@link Switchboard}. */
public interface Outlet {
  /** Queues a notice. It never blocks and never drops. */
  void tell(Notice notice);

  /** How much has been queued that the client has not yet taken. */
  long backlogBytes();

  /** How large the backlog may grow. It is less while other clients hold much. */
  default long allowanceBytes() {
    return Pace.LIMIT_BYTES;
  }

  /** Whether an answer of that weight may be queued, which may be far more than a message's. */
  default boolean canHold(long bytes) {
    return true;
  }

  /** Whether a message or a view may be queued. If not, the client must be put out. */
  default boolean hasRoom() {
    return backlogBytes() < allowanceBytes();
  }

  /** Whether the client has closed its end, though the node may have yet to read that far. */
  default boolean hasHungUp() {
    return false;
  }
}
