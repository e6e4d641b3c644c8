package harrow.node.trouble;

/**
 * Something on this machine that the node runs in spite of.
 *
 * @param peer the one address that it keeps the node from, or empty
 * @param text for a person, with the remedy if one is known
 */
public record Trouble(Cause cause, String peer, String text) {
  /** The status gives these in lower case. */
  public enum Cause {
    CIPHER,
    BUFFER,
    FIREWALL,
    SEND,
    LISTEN,
    METRICS,
    STATE,
    SETTINGS
  }

  public Trouble(Cause cause, String text) {
    this(cause, "", text);
  }
}
