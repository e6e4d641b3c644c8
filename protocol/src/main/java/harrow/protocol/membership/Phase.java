package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import org.jspecify.annotations.Nullable;

/**
 * Where a member stands in a view change.
 *
 * <pre>
 *   Idle --call--> Collecting --answer--> Answered --install--> Flushing --cut reached--> Idle
 *                   ^      `------------ the root decides ------^    |
 *                   `---- cut reached ---- CalledWhileFlushing <--call
 * </pre>
 *
 * A new call takes a member from any phase of a roll call back to collecting, and a failure takes
 * it to idle with its old view ended.
 */
sealed interface Phase {
  /**
   * A roll call, and the edge that it came by, which is null at the root. A new edge to the same
   * node is another: the call was lost with the old one.
   */
  record Attempt(RollCall rollCall, Tree.@Nullable Edge edge) {}

  /** No view change is under way here. The view may be open, or have ended. */
  record Idle() implements Phase {}

  /** The call has been passed on, and the children's answers are awaited. */
  record Collecting(Attempt attempt) implements Phase {}

  /** This member has answered as that, and delivers nothing more until the install (V3). */
  record Answered(Attempt attempt, Member me) implements Phase {}

  /** The next view's key is held, and the last messages of the old one are awaited (V7). */
  record Flushing(View view, Origin origin, Evidence evidence, Cause cause, boolean early)
      implements Phase {
    @Override
    public Flushing flushing() {
      return this;
    }
  }

  /** A further call has come and been passed on. It is answered once the flush is over. */
  record CalledWhileFlushing(Flushing flushing, Attempt attempt) implements Phase {}

  default @Nullable Attempt attempt() {
    return null;
  }

  default @Nullable Flushing flushing() {
    return null;
  }

  /** The phase that follows when the flush has succeeded or failed. */
  default Phase afterFlush() {
    return attempt() instanceof Attempt attempt ? new Collecting(attempt) : new Idle();
  }
}
