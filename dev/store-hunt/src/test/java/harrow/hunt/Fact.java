package harrow.hunt;

import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.GapReason;
import java.util.List;
import java.util.Set;

/**
 * What a client asked or was told, or what was done to its machine. The judges know nothing else. A
 * label names one request, and begins its payload.
 */
sealed interface Fact {
  /** The two ways to read kept messages. */
  enum Reader {
    CONSUMER,
    FOLLOWER
  }

  /** What befalls a device. */
  enum Change implements Fact {
    /** It is only ever passing, so it does not come to belong. */
    VISITS,
    STARTED,
    STOPPING,
    STOPPED,
    KILLED,
    /** It follows {@link #KILLED}, if the machine has lost its uptime too. */
    REBOOTED,
    ATTACHED,
    DETACHED,
    /** Its disk is old, empty or damaged, so it may lack anything that it had. */
    DATA_LOST,
    /** Another device takes its name, which also loses its data. */
    REVOKED,
    /** Its node is given the revocation that has just been signed. */
    ANNOUNCES,
    DISK_FAILS,
    /** It follows {@link #DISK_FAILS}, if that is how. */
    DISK_HANGS,
    DISK_WORKS,
    /** From now on the devices' clocks need not agree on which value is later. */
    CLOCK_UPSET,
    /** One client's connection has ended. */
    CLOSED
  }

  /** A request that is owed an answer. */
  sealed interface Asked extends Fact {
    String label();
  }

  record Keep(String label, Priority priority, int keepS, String key, boolean file)
      implements Asked {}

  record Put(String label, String key) implements Asked {}

  /** Its will is a value of the key {@code name}, with the same label. */
  record Claim(String label, String name) implements Asked {}

  record Release(String label, String claim, boolean fire) implements Asked {}

  record Saved(String label, String id) implements Fact {}

  record Stored(String label, String stamp) implements Fact {}

  record Outcome(String label, Result result) implements Fact {}

  /** It is {@code first} if the node's membership begins with it. */
  record View(String id, Set<String> devices, boolean first) implements Fact {}

  record Told(Reader reader, String label, String id, boolean live, boolean unordered)
      implements Fact {}

  record Gap(Reader reader, List<String> authors, GapReason reason) implements Fact {}

  /** A follower has been told all that its node held, and now hears of each new message. */
  record Following() implements Fact {}

  record Acknowledged(String label) implements Fact {}

  record Receipts(String label, List<String> stored, List<String> waiting) implements Fact {}

  /** The answer to a {@code log} that was asked at that time. */
  record Listed(long askedUs, Set<String> labels, Set<String> inConflict) implements Fact {}

  record Downloaded(long askedUs, String label, boolean whole) implements Fact {}

  /** The label is empty if the value has expired, or a node has cleared it. */
  record Value(String key, String stamp, String label, boolean live) implements Fact {}

  record CaughtUp() implements Fact {}

  record WatchFailed(String reason) implements Fact {}

  /** The node has ended a watch of receipts with an error. */
  record NoReceipts(String label) implements Fact {}

  /** A payload or a file that is not what its label stands for. */
  record Garbled(String label) implements Fact {}

  /** It is there for whoever reads the history. */
  record Remark(String text) implements Fact {}
}
