package harrow.node.clients;

/** One client, from {@link Switchboard#connect} to {@link Switchboard#disconnect}. */
public final class Session {
  final long id;
  final Pace pace = new Pace();
  private final Outlet outlet;
  private boolean connected = true;

  /** The weight of the outcomes that it is owed. */
  long owedBytes;

  /** The size of the sends that they are owed for. */
  long payloadBytes;

  Session(long id, Outlet outlet) {
    this.id = id;
    this.outlet = outlet;
  }

  /** Whether some send of this client has had no outcome yet. */
  public boolean awaitsOutcomes() {
    return owedBytes > 0;
  }

  void tell(Notice notice) {
    if (connected) {
      outlet.tell(notice);
    }
  }

  long backlogBytes() {
    return connected ? outlet.backlogBytes() : 0;
  }

  long allowanceBytes() {
    return outlet.allowanceBytes();
  }

  boolean hasRoom() {
    return !connected || outlet.hasRoom();
  }

  void disconnect() {
    connected = false;
  }
}
