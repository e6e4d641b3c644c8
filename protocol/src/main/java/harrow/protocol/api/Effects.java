package harrow.protocol.api;

import java.util.List;

/** Everything that the protocol does to the world. None of these may call back into it. */
public interface Effects {
  /** Sends a datagram. The array is reused as soon as this returns. */
  void transmit(Address to, byte[] datagram, int length);

  /** Runs work that only makes datagrams, which may then leave together as it ends (L14). */
  default void burst(Runnable sends) {
    sends.run();
  }

  /** Whether {@link #transmit} also takes TCP addresses, and connects to them (W8). */
  default boolean hasTcp() {
    return false;
  }

  /** How far the clock has run on since the protocol was told that time. */
  default long lagUs(long toldUs) {
    return 0;
  }

  /** Takes a reading, which may cost a few hundred microseconds. */
  default Processors processors() {
    return Processors.UNKNOWN;
  }

  /**
   * The networks on which this node can send and hear a broadcast, as lately seen. That of the
   * default route comes first. There are none unless it listens on every interface.
   */
  default List<LocalNetwork> localNetworks() {
    return List.of();
  }

  /** Whether others may find this node as it starts, although it knows of none of them. */
  default boolean mayBeFound() {
    return false;
  }

  void emit(Event event);

  /**
   * Whether the group's next message or view can be taken now. While it cannot, they wait and the
   * group is held up, so this must not stay false for long.
   */
  default boolean hasRoom(String group) {
    return true;
  }

  /** For the record: that device began to join here, and no view has listed it since (V13). */
  default void unfinishedJoin(String group, String device) {}

  /** For the operator: that device keeps taking part without coming into a view (V13). */
  default void unlisted(String group, String device) {}

  /**
   * For the operator: attempts at a view fail on answers that come from or by that device (V20).
   */
  default void spoiler(String group, String device) {}

  /**
   * For the operator: false receipts came from one of those devices, of which the likeliest are
   * first (A8).
   */
  default void falseReceipts(String group, List<String> devices) {}

  /** For the operator: the group's messages are late, and wait for that (O18). */
  default void heldBack(String group, Bottleneck by) {}

  /** For the operator: this node or a neighbour cannot join, for want of room in a view (T14). */
  default void groupFull(String group) {}

  /** For the operator: two devices of that name are running, and one is kept out (L1, V18). */
  default void twin(String name) {}

  /**
   * For the operator: a join or a leave from before the node started has given way to its opposite,
   * which may be the later of the two (G8).
   */
  default void overruled(String group, boolean wasJoin) {}

  /** Asks that this replace what is kept for the next start. Losing it costs only time. */
  void remember(Memory memory);
}
