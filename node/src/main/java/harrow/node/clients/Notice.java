package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node tells one client. */
public sealed interface Notice {
  /** About how many bytes of memory it keeps in use while it is queued. */
  default long weight() {
    return Weights.of(this);
  }

  /** The first on every connection, with the time on the node's clock. */
  record Hello(long clockMs) implements Notice {}

  record View(Event.View view, long nextSeq) implements Notice {}

  /** The client may have missed messages. It follows the view that shows this. */
  record Gap(String group, String view, Reason reason, List<String> devices) implements Notice {
    public enum Reason {
      /** The devices are out of touch, and what they send does not arrive. */
      SPLIT,
      /** The devices come from a view that this member was not in. */
      MERGE,
      /** The client itself was away. */
      REJOIN
    }
  }

  record Missing(Event.Missing missing) implements Notice {}

  record Rekeying(String group) implements Notice {}

  record Message(Event.Message message) implements Notice {}

  record Forgery(Event.Forgery forgery) implements Notice {}

  /** The id is that of a kept message, or else empty. */
  record Outcome(String group, String ref, Result result, String id) implements Notice {
    public Outcome(String group, String ref, Result result) {
      this(group, ref, result, "");
    }
  }

  record Left(String group, String reason, boolean confirmed) implements Notice {}

  /** The answer to {@link Request.Status}. */
  record Report(Status status, List<StoreUsage> stores) implements Notice {}

  record FromStore(String group, StoreNotice notice) implements Notice {}

  record Revoked() implements Notice {}

  /** The answer to {@link Request.Reload}. */
  record Reloaded(@Nullable String ref, List<String> grants) implements Notice {}

  /** The answer to {@link Request.Resign}, with some members that have noted it so far. */
  record Resigned(String group, @Nullable String ref, List<String> notedBy) implements Notice {}

  /** The answer to {@link Request.Belong}, and the yes to {@link Request.AskBelongs}. */
  record Belongs(String group, @Nullable String ref) implements Notice {}

  /** A request was not carried out. The connection stays usable. */
  record Rejected(String reason, @Nullable String group, @Nullable String ref) implements Notice {}
}
