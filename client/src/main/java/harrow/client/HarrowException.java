package harrow.client;

import java.util.Set;

/** The node refused a request, or went away before it answered. The message is for people. */
public final class HarrowException extends RuntimeException {
  /** The reasons for a refusal that say nothing against the request: a later one may succeed. */
  public static final Set<String> PASSING =
      Set.of(
          Session.GONE,
          "the node is stopping",
          Event.Left.DISCONNECTED,
          Event.Left.SHUTDOWN,
          Event.Left.SLOW);

  private static final long serialVersionUID = 1;

  private final boolean refusal;

  HarrowException(String message) {
    this(message, false);
  }

  HarrowException(String message, boolean refusal) {
    super(message);
    this.refusal = refusal;
  }

  /**
   * Returns whether a kept send is sure not to have been kept, so that sending it again repeats
   * nothing.
   */
  public boolean isRefusal() {
    return refusal;
  }
}
