package harrow.lab.check;

import harrow.lab.network.Network;
import harrow.lab.record.Promise;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.Spread;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import harrow.lab.schedule.Situation;
import harrow.lab.schedule.Step;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Promise 6, by the definitions of the scenario format: touches, sides, and what is judged. */
final class Deadlines {
  private static final long SPLIT_US = 5_000_000;
  private static final long HEAL_US = 10_000_000;

  private final Evidence evidence;
  private final Findings findings;
  private final List<Epoch> epochs;

  private final Touches touches;

  /** The nodes whose sides had a heal to finish when the last epoch ended. */
  private BitSet healing = new BitSet();

  private Deadlines(Evidence evidence, Touches touches, Findings findings) {
    this.evidence = evidence;
    this.findings = findings;
    this.epochs = evidence.history.epochs();
    this.touches = touches;
  }

  static void check(Evidence evidence, Touches touches, Findings findings) {
    Deadlines deadlines = new Deadlines(evidence, touches, findings);
    IntStream.range(0, deadlines.epochs.size()).forEach(deadlines::checkEpoch);
    deadlines.checkLeaves();
    Interruptions.check(evidence, touches);
  }

  private void checkEpoch(int index) {
    Epoch epoch = epochs.get(index);
    long fromUs = touches.lastTouchUs(index);
    long untilUs = touches.untilUs(index);
    Epoch before = epochs.get(Math.max(0, index - 1));
    BitSet stillHealing = new BitSet();
    for (int[] nodes : epoch.sides()) {
      int[] core = epoch.core(epoch.sideOf(nodes[0]));
      Side side = new Side(evidence, nodes, core, untilUs);
      if (!side.hasWitnesses()) {
        continue;
      }
      boolean apart =
          Arrays.stream(core).anyMatch(node -> healing.get(node) || before.excuses(node));
      boolean readdressed = epoch.readdressedSince(before, nodes);
      boolean changed = readdressed || changed(before, nodes);
      boolean heal = readdressed || grew(before, nodes) || (apart && side.hasToMergeAt(fromUs));
      long allowedUs = fromUs + evidence.history.deadlineUs(index, heal ? HEAL_US : SPLIT_US, core);
      // The allowance for a large message ends at the next touch: it hides no side from the judge.
      boolean decided = allowedUs - epoch.messageUs() <= untilUs;
      long deadlineUs = Math.min(allowedUs, untilUs);
      boolean kept = true;
      if (changed && touches.alone(index) && decided) {
        kept = judge(epoch.step().orElseThrow(), side, heal, fromUs, deadlineUs);
      } else if (changed) {
        findings.unjudged(epoch.step().orElseThrow(), heal);
      }
      long restUs = Math.max(touches.restUs(index, core), evidence.zeroUs);
      if (kept && restUs <= untilUs && evidence.zeroUs < untilUs) {
        checkAtRest(side, fromUs, restUs, evidence.history.deadlineUs(index, HEAL_US, core));
      }
      if ((heal || apart) && side.agreedBy(fromUs, untilUs).isEmpty()) {
        Arrays.stream(core).forEach(stillHealing::set);
      }
    }
    healing = stillHealing;
  }

  private boolean judge(Step step, Side side, boolean heal, long fromUs, long deadlineUs) {
    OptionalLong inTime = side.agreedBy(fromUs, deadlineUs);
    OptionalLong agreed = inTime.isPresent() ? inTime : side.agreedAfter(deadlineUs);
    findings.judged(
        step,
        heal,
        agreed.isPresent() ? Math.max(0, agreed.getAsLong() - fromUs) : Spread.INFINITE);
    if (inTime.isEmpty()) {
      breach(
          deadlineUs,
          "%s s after \"%s\", a side of %d had no view of its own (%s): %s"
              .formatted(
                  BigDecimal.valueOf((deadlineUs - fromUs) / 1000, 3)
                      .stripTrailingZeros()
                      .toPlainString(),
                  step.describe(),
                  side.size(),
                  arrival(agreed, side.untilUs),
                  side.describe(deadlineUs)));
    }
    return inTime.isPresent();
  }

  private String arrival(OptionalLong agreedUs, long untilUs) {
    if (agreedUs.isPresent()) {
      return "it came at " + evidence.time(agreedUs.getAsLong());
    }
    return untilUs < evidence.endUs
        ? "none came before the next event, at " + evidence.time(untilUs)
        : "none came";
  }

  private void checkAtRest(Side side, long fromUs, long restUs, long longestRekeyUs) {
    OptionalLong wrongUs =
        side.agreedBy(fromUs, restUs).isEmpty()
            ? OptionalLong.of(restUs)
            : LongStream.concat(
                    side.wrongViewAfter(restUs).stream().mapToLong(SeatRecord.Tenure::installedUs),
                    side.keylessFor(longestRekeyUs, Math.max(fromUs, evidence.zeroUs)).stream())
                .min();
    wrongUs.ifPresent(atUs ->
        breach(
            atUs,
            "untouched for 10 s or more, a side of %d was not in one open view of exactly itself: %s"
                .formatted(side.size(), side.describe(atUs))));
  }

  private void checkLeaves() {
    for (SeatRecord seat : evidence.seats.values()) {
      for (Membership membership : seat.memberships()) {
        long askedUs = membership.leaveAskedUs();
        if (askedUs != SeatRecord.NEVER
            && membership.ending() != Ending.LEFT_CONFIRMED
            && undisturbed(seat.node(), askedUs)) {
          breach(
              askedUs,
              "the leave of " + membership.me() + " met no other touch, yet was not confirmed");
        }
      }
    }
  }

  private void breach(long atUs, String what) {
    evidence.breach(Promise.DEADLINES, atUs, what);
    findings.tail.deadline(evidence, atUs, what);
  }

  private boolean undisturbed(int leaver, long askedUs) {
    int index = evidence.history.indexAt(askedUs);
    long startUs = epochs.get(index).startUs();
    long restUs = startUs + evidence.history.deadlineUs(index, History.QUIET_US, leaver);
    // What befalls the leaver itself no longer touches the group, but it can lose the answer.
    return index > 0
        && !epochs.get(index - 1).excuses(leaver)
        && epochs.get(index - 1).sideOf(leaver) != Epoch.NO_SIDE
        && touches.restUs(index - 1, leaver) <= startUs
        && restUs <= touches.untilUs(index)
        && evidence.steps.stream()
            .filter(step -> step.atUs() >= startUs && step.atUs() < restUs)
            .noneMatch(step -> troubles(step.after(), leaver, epochs.get(index - 1)));
  }

  private static boolean troubles(Situation situation, int leaver, Epoch before) {
    Network was = before.lasting();
    Network is = situation.lasting();
    int[] side = before.sides().get(before.sideOf(leaver));
    return situation.down().get(leaver)
        || situation.longPaused().get(leaver)
        || situation.stalled().get(leaver)
        || was.placement().readdresses(is.placement(), side)
        || Arrays.stream(side)
            .anyMatch(other ->
                was.reaches(leaver, other) != is.reaches(leaver, other)
                    || was.reaches(other, leaver) != is.reaches(other, leaver)
                    || before.grade(leaver, other)
                        != situation.grade(situation.siteOf(leaver), situation.siteOf(other)));
  }

  private static boolean grew(Epoch before, int[] side) {
    int origin = before.sideOf(side[0]);
    return origin == Epoch.NO_SIDE
        || Arrays.stream(side).anyMatch(node -> before.sideOf(node) != origin);
  }

  private static boolean changed(Epoch before, int[] side) {
    return grew(before, side) || before.sides().get(before.sideOf(side[0])).length != side.length;
  }
}
