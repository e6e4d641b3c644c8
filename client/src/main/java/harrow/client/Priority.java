package harrow.client;

/** A higher priority overtakes a lower one until it is numbered, and is refused later. */
public enum Priority {
  /** For the few messages that must get through when the network is full. */
  URGENT,
  /** The default. */
  NORMAL,
  /** For what can wait, or be done without. */
  BULK
}
