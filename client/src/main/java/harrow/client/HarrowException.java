package harrow.client;

/** The node refused a request, or went away before it answered. The message is for people. */
public final class HarrowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  HarrowException(String message) {
    super(message);
  }
}
