package harrow.protocol.link;

/** Which lane of a link a frame takes, and how soon it goes (L1). */
public enum Urgency {
  /** In the control lane, with the next poll. */
  ROUTINE,
  /** In the message lane, with the next poll. */
  MESSAGES,
  /** In the control lane, with the next poll, as part of a view change. */
  CONTROL,
  /** In the control lane, at once, as part of a view change. */
  URGENT,
  /** In a lane of its own, at once, and so past whatever else is queued: for revocations. */
  EXPRESS
}
