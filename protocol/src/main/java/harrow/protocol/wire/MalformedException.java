package harrow.protocol.wire;

/** What a peer sent cannot be right. It is counted and dropped, so it carries no stack trace. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String what) {
    super(what, null, false, false);
  }

  public static void require(boolean condition, String what) {
    if (!condition) {
      throw new MalformedException(what);
    }
  }
}
