package harrow.protocol.api;

/** How much a message matters to its sender. The highest comes first, so it sorts first. */
public enum Priority {
  URGENT,
  NORMAL,
  BULK
}
