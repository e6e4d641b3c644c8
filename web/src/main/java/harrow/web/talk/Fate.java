package harrow.web.talk;

import com.fasterxml.jackson.annotation.JsonInclude;
import harrow.client.Member;
import harrow.client.Outcome;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What is known to have become of a line that was typed here.
 *
 * @param result {@code sending}, {@code forgotten} or one of the node's outcomes
 * @param missing all who may not have it, whether or not they were in its view
 * @param sure of a confirmed line, that nobody else is missing; of an unknown one, that nobody who
 *     stayed with this node has it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Fate(
    String result,
    @Nullable Roll reached,
    @Nullable Roll missing,
    boolean sure,
    @Nullable String reason) {
  static final Fate SENDING = new Fate("sending", null, null, false, null);

  /** An earlier run of the server may have sent it. */
  static final Fate FORGOTTEN = new Fate("forgotten", null, null, false, null);

  /**
   * Takes those who were missing from the outcome's own view, and whether the node knew them all.
   */
  static Fate of(Outcome outcome, Collection<String> away, boolean complete) {
    return switch (outcome) {
      case Outcome.Refused(String reason) -> new Fate("refused", null, null, false, reason);
      case Outcome.Unknown(boolean proved) -> new Fate("unknown", null, null, proved, null);
      case Outcome.Confirmed sent -> {
        Set<String> reached = Presence.names(sent.reached());
        Set<String> missing = new TreeSet<>(away);
        missing.removeAll(reached);
        sent.missing().stream().map(Member::name).forEach(missing::add);
        String result = sent instanceof Outcome.Stable ? "stable" : "partial";
        yield new Fate(result, Roll.of(reached), Roll.of(missing), complete, null);
      }
    };
  }
}
