package harrow.protocol.stability;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.ReceiptFrame.Part;
import harrow.protocol.link.Channel;
import harrow.protocol.station.Promised;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a false total came from (A8). From the root down, it asks each member what went into
 * its sum, and follows the false part. It ends at an edge whose two ends disagree. Either may be
 * the liar, so the operator is told both.
 */
final class Tracer {
  /** A member that has not answered by then is one end of the edge. */
  private static final long PATIENCE_US = Promised.SPLIT_US;

  /** So that a liar cannot fill the log. */
  private static final long GAP_US = Promised.HEAL_US;

  private sealed interface State {}

  private record Idle(long sinceUs) implements State {}

  private record Starting(long position, byte[] history) implements State {}

  /** The accuser has said that the false part came from the member that is asked. */
  private record Asking(long position, byte[] history, int asked, String accuser, long untilUs)
      implements State {}

  private final Stability.Scope scope;
  private final Keyring keys;
  private final Subtree subtree;

  /** Those who have pointed to another. Two liars must not send the trace round in a circle. */
  private final BitSet passed = new BitSet();

  private State state = new Idle(LONG_AGO);

  Tracer(Stability.Scope scope, Keyring keys, Subtree subtree) {
    this.scope = scope;
    this.keys = keys;
    this.subtree = subtree;
  }

  void onFalseTotal(long position, byte[] history) {
    if (state instanceof Idle(long sinceUs) && scope.station().nowUs() - sinceUs >= GAP_US) {
      state = new Starting(position, history);
    }
  }

  void poll(@Nullable Channel parent) {
    if (state instanceof Starting(long position, byte[] history)) {
      // If the root's parts are all true, the total was spoilt between it and our parent.
      ask(
          position,
          history,
          scope.sequencer(),
          parent == null ? nameOf(scope.sequencer()) : parent.name());
    } else if (state instanceof Asking asking && scope.station().agenda.due(asking.untilUs)) {
      blame(asking.accuser, nameOf(asking.asked));
    }
  }

  private void ask(long position, byte[] history, int place, String accuser) {
    state = new Asking(position, history, place, accuser, scope.station().nowUs() + PATIENCE_US);
    if (place == scope.me()) {
      onParts(place, position, subtree.partsAt(position));
    } else {
      new ReceiptFrame.Trace(scope.view(), position)
          .sendTo(scope.links().to(scope.roster().get(place).contact()));
    }
  }

  void onTrace(Channel from, long position) {
    new ReceiptFrame.Parts(scope.view(), position, subtree.partsAt(position)).postTo(from);
  }

  void onParts(int from, long position, List<Part> parts) {
    if (!(state instanceof Asking asking) || asking.asked != from || asking.position != position) {
      return;
    }
    Part wrong =
        parts.stream()
            .filter(part ->
                part.from() < scope.roster().size()
                    && !keys.isTrue(part.signers(), asking.history, part.sum()))
            .findFirst()
            .orElse(null);
    if (wrong == null) {
      blame(asking.accuser, nameOf(from));
    } else if (wrong.from() == from) {
      blame(nameOf(from), nameOf(from));
    } else if (passed.get(wrong.from())) {
      blame(asking.accuser, nameOf(from));
    } else {
      passed.set(from);
      ask(position, asking.history, wrong.from(), nameOf(from));
    }
  }

  private void blame(String one, String other) {
    state = new Idle(scope.station().nowUs());
    passed.clear();
    String me = nameOf(scope.me());
    List<String> suspects =
        Stream.of(one, other).filter(name -> !name.equals(me)).distinct().toList();
    if (!suspects.isEmpty()) {
      scope.station().effects.falseReceipts(scope.group(), suspects);
    }
  }

  private String nameOf(int place) {
    return scope.roster().get(place).name();
  }
}
