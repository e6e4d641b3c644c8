package harrow.tak;

import java.time.Duration;

/**
 * A well-formed Cursor-on-Target event.
 *
 * @param uid that of the thing on the map, which for a deletion is its target
 * @param lifetime from its time to its stale time, so that only its sender's clock counts
 * @param xml its element, as it was written
 */
record Cot(Kind kind, String uid, Duration lifetime, String xml) {
  /** With the longest uid as its key, it still fits in a value. */
  static final int MAX_BYTES = 60_000;

  static final int MAX_UID_CHARS = 1024;

  /** Every TAK program cuts its stream into events at this. */
  static final String END = "</event>";

  /** The room in which everybody is. */
  static final String ALL_CHAT = "All Chat Rooms";

  /** What is done with an event. */
  enum Kind {
    /** It will soon be reported again, and goes as a plain message. */
    POSITION,
    /** It stands until it is changed, and goes as a value. */
    MARKER,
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
