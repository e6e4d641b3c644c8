package harrow.protocol.api;

import org.jspecify.annotations.Nullable;

/**
 * Checks, in production too, what the code itself guarantees. A node whose state cannot be right
 * must stop rather than give a wrong answer, and its peers then carry on as after any crash.
 *
 * <p>Nothing that a peer or a client sends may be able to break an invariant, or it could stop the
 * node. Input is refused with {@code MalformedException}, which is counted and dropped.
 */
public final class Invariant {

  private Invariant() {}

  /** The text states what holds, such as "a link that is down has no session". */
  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw broken(invariant);
    }
  }

  /** Returns the value, which that invariant says is there. */
  public static <T> T present(@Nullable T value, String invariant) {
    if (value == null) {
      throw broken(invariant);
    }
    return value;
  }

  private static IllegalStateException broken(String invariant) {
    return new IllegalStateException("it should always hold that " + invariant);
  }
}
