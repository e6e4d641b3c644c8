package harrow.node.clients;

/** The way to one client. Neither method may call back into the {@link Switchboard}. */
public interface Outlet {
  /** Queues a notice. It never blocks and never drops. */
  void tell(Notice notice);

  /** How much has been queued that the client has not yet taken. */
  long backlogBytes();
}
