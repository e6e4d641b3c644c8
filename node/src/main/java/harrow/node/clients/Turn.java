package harrow.node.clients;

import harrow.protocol.api.Send;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The place of a fired will among its client's requests. The release holds it in the {@link
 * StoreQueue} until it is answered, and then leaves it to the will's message.
 */
final class Turn {
  final Session owner;
  Runnable answerRelease = () -> {};

  /** Whether the release is answered only after the store has fired its will. */
  boolean awaitsWill;

  /** The release is about to leave its place unanswered, so the will must take that now. */
  Runnable onGivenUp = () -> {};

  BooleanSupplier isVoid = () -> false;
  private @Nullable Send will;

  Turn(Session owner) {
    this.owner = owner;
  }

  void offer(Send message) {
    will = message;
  }

  /** Returns the will's message once, if it is ready. Whoever takes it must send or refuse it. */
  @Nullable Send takeWill() {
    Send taken = will;
    will = null;
    return taken;
  }
}
