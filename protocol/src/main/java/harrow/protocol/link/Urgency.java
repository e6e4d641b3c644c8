package harrow.protocol.link;

/** How a frame is treated. All frames of a link arrive in the order sent, whatever this says. */
public enum Urgency {
  /** Goes with the next tick. */
  ROUTINE,
  /** Goes with the next tick, and has the link watched more closely for a while (L7). */
  MESSAGES,
  /** Goes with the next tick, and counts as part of a view change. */
  CONTROL,
  /** Goes at once, counts as part of a view change, and is repeated where a loss is dear (L5). */
  URGENT
}
