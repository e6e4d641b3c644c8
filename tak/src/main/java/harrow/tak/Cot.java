package harrow.tak;

import java.time.Duration;

/**
 * A well-formed Cursor-on-Target event.
 *
 * @param uid that of the thing on the map, which for a deletion is its target
 * @param lifetime from its time to its stale time, so that only its sender's clock counts
 * @param xml its element, as it was written
 * @param shown the same as clients are given it, after any {@link RootTag} changes
 */
record Cot(Kind kind, String uid, Duration lifetime, Xml xml, Xml shown) {
  /** With the longest uid as its key, it still fits in a value. */
  static final int MAX_BYTES = 60_000;

  static final int MAX_UID_CHARS = 1024;

  /** The longest for which a node keeps a message. */
  static final Duration MAX_LIFETIME = Duration.ofDays(366);

  static final String START = "<event";

  /** Every TAK program cuts its stream into events at this. */
  static final String END = "</event>";

  /** The room in which everybody is. */
  static final String ALL_CHAT = "All Chat Rooms";

  /** What the objects that hold an event take, besides its texts. */
  private static final int OVERHEAD_BYTES = 384;

  Cot(Kind kind, String uid, Duration lifetime, String xml) {
    this(kind, uid, lifetime, new Xml(xml));
  }

  private Cot(Kind kind, String uid, Duration lifetime, Xml xml) {
    this(kind, uid, lifetime, xml, xml);
  }

  /** The memory that it takes to hold. */
  long bytes() {
    return OVERHEAD_BYTES + 2L * uid.length() + xml.size() + (shown.equals(xml) ? 0 : shown.size());
  }

  /** What is done with an event. */
  enum Kind {
    /** It will soon be reported again, and goes as a plain message. */
    POSITION,
    /** It stands until it is changed or stale, and goes as a value. */
    MARKER,
    /** An emergency or its cancellation: a marker that stands whatever its stale time says. */
    ALERT,
    /** It goes as the value of its target's key. */
    DELETION,
    /** It goes as a kept message. */
    CHAT,
    /** It is for certain people, and is refused. */
    ADDRESSED,
    PING,
    /** It is for a server or is an automatic receipt, and is dropped. */
    CONTROL
  }
}
