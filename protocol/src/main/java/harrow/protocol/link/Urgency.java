package harrow.protocol.link;

/** Which lane of a link a frame takes, and how soon it goes (L1). */
public enum Urgency {
  /** In the control lane, with the next poll. */
  ROUTINE,
  /** In the message lane, with the next poll. */
  MESSAGES,
  /** The same, but never sent twice against loss (L4): its rate counts, and not its delay. */
  BULK,
  /** In the control lane, with the next poll, as part of a view change. */
  CONTROL,
  /** In the control lane, at once, as part of a view change. */
  URGENT,
  /** In a lane of its own, at once, and so past whatever else is queued: for revocations. */
  EXPRESS;

  boolean takesMessageLane() {
    return this == MESSAGES || this == BULK;
  }
}
