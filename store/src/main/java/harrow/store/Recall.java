package harrow.store;

/** Who surely lacks a message under a token that this node's disk does not know (H14). */
public enum Recall {
  /** Every device that belongs, so the message is new. */
  WHOLE,
  /** Every member of the present view, so it may go out live in that view alone. */
  OF_VIEW,
  /** Not even those. It goes by the exchange, since only a recipient's disk can drop a repeat. */
  PARTIAL
}
