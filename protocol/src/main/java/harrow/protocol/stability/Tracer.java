package harrow.protocol.stability;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.ReceiptFrame.Part;
import harrow.protocol.link.Channel;
import harrow.protocol.station.Promised;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds where a false total came from (A8). From the root down, it asks each member what went into
 * its sum, and follows the false part. It ends at a member that shows no false part. That one may
 * lie, or the one that pointed to it, or it may no longer hold what one of its sum's signers gave
 * it. So the operator is told all of those.
 */
final class Tracer {
  /** The trace ends at a member that has not answered by then. */
  private static final long PATIENCE_US = Promised.SPLIT_US;

  /** So that a liar cannot fill the log. A trace that has got further than the last needs none. */
  private static final long GAP_US = Promised.HEAL_US;

  private sealed interface State {}

  private record Idle(long sinceUs) implements State {}

  private record Starting(long position, byte[] history) implements State {}

  private record Asking(long position, byte[] history, Accusation accusation, long untilUs)
      implements State {}

  /** The accuser has said that a false sum of those signers came from the accused. */
  private record Accusation(int accuser, int accused, BitSet signers) {}

  private final Stability.Scope scope;
  private final Keyring keys;
  private final Subtree subtree;

  /** Those who have pointed to another. Two liars must not send the trace round in a circle. */
  private final BitSet passed = new BitSet();

  private State state = new Idle(LONG_AGO);
  private int fewestSuspects = Integer.MAX_VALUE;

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

  void poll() {
    if (state instanceof Starting(long position, byte[] history)) {
      ask(
          position,
          history,
          new Accusation(scope.me(), scope.sequencer(), scope.roster().everyone()));
    } else if (state instanceof Asking asking && scope.station().agenda.due(asking.untilUs)) {
      end(asking.accusation);
    }
  }

  private void ask(long position, byte[] history, Accusation accusation) {
    state = new Asking(position, history, accusation, scope.station().nowUs() + PATIENCE_US);
    if (accusation.accused == scope.me()) {
      onParts(scope.me(), position, subtree.trace(position));
    } else {
      new ReceiptFrame.Trace(scope.view(), position)
          .sendTo(scope.links().to(scope.roster().get(accusation.accused).contact()));
    }
  }

  void onTrace(Channel from, long position) {
    new ReceiptFrame.Parts(scope.view(), position, subtree.trace(position)).postTo(from);
  }

  void onParts(int from, long position, List<Part> parts) {
    if (!(state instanceof Asking asking)
        || asking.accusation.accused != from
        || asking.position != position) {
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
      end(asking.accusation);
    } else if (wrong.from() == from) {
      end(new Accusation(from, from, new BitSet()));
    } else if (passed.get(wrong.from())) {
      end(new Accusation(from, wrong.from(), passed));
    } else {
      passed.set(from);
      BitSet signers = wrong.signers().places().get(0, scope.roster().size());
      ask(position, asking.history, new Accusation(from, wrong.from(), signers));
    }
  }

  private void end(Accusation last) {
    List<String> suspects =
        IntStream.concat(IntStream.of(last.accuser, last.accused), last.signers.stream())
            .filter(place -> place != scope.me())
            .distinct()
            .mapToObj(place -> scope.roster().get(place).name())
            .toList();
    boolean closesIn = suspects.size() > 2 && suspects.size() < fewestSuspects;
    fewestSuspects = Math.min(fewestSuspects, suspects.size());
    state = new Idle(closesIn ? LONG_AGO : scope.station().nowUs());
    passed.clear();
    if (!suspects.isEmpty()) {
      scope.station().effects.falseReceipts(scope.group(), suspects);
    }
  }
}
