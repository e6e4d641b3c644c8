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
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Promise 6, by the definitions of the scenario format: touches, sides, and what is judged. */
final class Deadlines {
  private static final long SPLIT_US = 5_000_000;
  private static final long HEAL_US = 10_000_000;

  private final Evidence evidence;
  private final Findings findings;
  private final List<Epoch> epochs;

  /** For each epoch, when its restarted nodes had accepted clients; otherwise its start. */
  private final long[] touchedUs;

  /** The nodes whose sides had a heal to finish when the last epoch ended. */
  private BitSet healing = new BitSet();

  private Deadlines(Evidence evidence, Findings findings) {
    this.evidence = evidence;
    this.findings = findings;
    this.epochs = evidence.history.epochs();
    this.touchedUs = IntStream.range(0, epochs.size()).mapToLong(this::touchedUs).toArray();
  }

  static void check(Evidence evidence, Findings findings) {
    Deadlines deadlines = new Deadlines(evidence, findings);
    IntStream.range(0, deadlines.epochs.size()).forEach(deadlines::checkEpoch);
    deadlines.checkLeaves();
    findings.needlessViews +=
        evidence.views.values().stream().filter(view -> deadlines.needless(view.firstUs())).count();
  }

  boolean needless(long installedUs) {
    Epoch epoch = evidence.history.at(installedUs);
    return installedUs > evidence.zeroUs
        && !epoch.disturbed()
        && lastTouchUs(epochs.indexOf(epoch)) + History.QUIET_US <= installedUs;
  }

  private void checkEpoch(int index) {
    Epoch epoch = epochs.get(index);
    long fromUs = lastTouchUs(index);
    long untilUs = index + 1 < epochs.size() ? epochs.get(index + 1).startUs() : evidence.endUs;
    Epoch before = epochs.get(Math.max(0, index - 1));
    boolean grows = epoch.sides().stream().anyMatch(nodes -> grew(before, nodes));
    boolean alone =
        fromUs == touchedUs[index] && before.startUs() != epoch.startUs() && !epoch.disturbed();
    BitSet stillHealing = new BitSet();
    for (int[] nodes : epoch.sides()) {
      Side side = new Side(evidence, nodes, untilUs);
      if (!side.hasWitnesses()) {
        continue;
      }
      boolean unfinished =
          grew(before, nodes) || before.disturbed() || Arrays.stream(nodes).anyMatch(healing::get);
      boolean heal = grows || unfinished;
      boolean judged =
          alone && changed(before, nodes) && fromUs + (heal ? HEAL_US : SPLIT_US) <= untilUs;
      boolean kept = !judged || judge(epoch.step().orElseThrow(), side, heal, fromUs, untilUs);
      long restUs = Math.max(fromUs + History.QUIET_US, evidence.zeroUs);
      if (kept && !epoch.disturbed() && restUs <= untilUs && evidence.zeroUs < untilUs) {
        checkAtRest(side, restUs);
      }
      if (unfinished && side.agreedBy(untilUs).isEmpty()) {
        Arrays.stream(nodes).forEach(stillHealing::set);
      }
    }
    healing = stillHealing;
  }

  private boolean judge(Step step, Side side, boolean heal, long fromUs, long untilUs) {
    long deadlineUs = fromUs + (heal ? HEAL_US : SPLIT_US);
    OptionalLong inTime = side.agreedBy(deadlineUs);
    OptionalLong agreed = inTime.isPresent() ? inTime : side.agreedBy(untilUs);
    findings.judged(
        step,
        heal,
        agreed.isPresent() ? Math.max(0, agreed.getAsLong() - fromUs) : Spread.INFINITE);
    if (inTime.isEmpty()) {
      evidence.breach(
          Promise.DEADLINES,
          deadlineUs,
          "%d s after \"%s\", a side of %d had no view of its own (%s): %s"
              .formatted(
                  (deadlineUs - fromUs) / 1_000_000,
                  step.describe(),
                  side.size(),
                  agreed.isPresent()
                      ? "it came at " + evidence.time(agreed.getAsLong())
                      : "none came",
                  side.describe(deadlineUs)));
    }
    return inTime.isPresent();
  }

  private void checkAtRest(Side side, long restUs) {
    OptionalLong wrongUs =
        side.agreedBy(restUs).isEmpty()
            ? OptionalLong.of(restUs)
            : side.wrongViewAfter(restUs).stream()
                .mapToLong(SeatRecord.Tenure::installedUs)
                .findFirst();
    wrongUs.ifPresent(atUs ->
        evidence.breach(
            Promise.DEADLINES,
            atUs,
            "untouched for 10 s or more, a side of %d was not in one view of exactly itself: %s"
                .formatted(side.size(), side.describe(atUs))));
  }

  private void checkLeaves() {
    for (SeatRecord seat : evidence.seats.values()) {
      for (Membership membership : seat.memberships()) {
        long askedUs = membership.leaveAskedUs();
        if (askedUs != SeatRecord.NEVER
            && membership.ending() != Ending.LEFT_CONFIRMED
            && undisturbed(seat.node(), askedUs)) {
          evidence.breach(
              Promise.DEADLINES,
              askedUs,
              "the leave of " + membership.me() + " met no other touch, yet was not confirmed");
        }
      }
    }
  }

  private boolean undisturbed(int leaver, long askedUs) {
    int index = epochs.indexOf(evidence.history.at(askedUs));
    long startUs = epochs.get(index).startUs();
    long untilUs = index + 1 < epochs.size() ? epochs.get(index + 1).startUs() : evidence.endUs;
    // What befalls the leaver itself no longer touches the group, but it can lose the answer.
    return index > 0
        && !epochs.get(index - 1).disturbed()
        && epochs.get(index - 1).sideOf(leaver) != Epoch.NO_SIDE
        && lastTouchUs(index - 1) + History.QUIET_US <= startUs
        && startUs + History.QUIET_US <= untilUs
        && evidence.steps.stream()
            .filter(step -> step.atUs() >= startUs && step.atUs() < startUs + History.QUIET_US)
            .noneMatch(step -> troubles(step.after(), leaver, epochs.get(index - 1)));
  }

  private boolean troubles(Situation situation, int leaver, Epoch before) {
    Network was = before.lasting();
    Network is = situation.lasting();
    return situation.down().get(leaver)
        || situation.longPaused().get(leaver)
        || situation.stalled().get(leaver)
        || Arrays.stream(before.sides().get(before.sideOf(leaver)))
            .anyMatch(other ->
                was.reaches(leaver, other) != is.reaches(leaver, other)
                    || was.reaches(other, leaver) != is.reaches(other, leaver)
                    || situation.rough(evidence.plan.siteOf(leaver), evidence.plan.siteOf(other)));
  }

  private static boolean grew(Epoch before, int[] side) {
    int origin = before.sideOf(side[0]);
    return origin == Epoch.NO_SIDE
        || Arrays.stream(side).anyMatch(node -> before.sideOf(node) != origin);
  }

  private static boolean changed(Epoch before, int[] side) {
    return grew(before, side) || before.sides().get(before.sideOf(side[0])).length != side.length;
  }

  /** A node that is slow to restart touches the group after later events do. */
  private long lastTouchUs(int index) {
    return Arrays.stream(touchedUs, 0, index + 1).max().orElseThrow();
  }

  private long touchedUs(int index) {
    Epoch epoch = epochs.get(index);
    long untilUs = epoch.startUs();
    for (int[] side : epoch.sides()) {
      for (int node : side) {
        if (index > 0 && epochs.get(index - 1).isDown(node)) {
          untilUs = Math.max(untilUs, acceptedUs(node, index));
        }
      }
    }
    return untilUs;
  }

  /** When a node that this epoch restarted accepted its client, unless it crashed again first. */
  private long acceptedUs(int node, int index) {
    long startUs = epochs.get(index).startUs();
    long nextCrashUs =
        epochs.stream()
            .skip(index)
            .filter(later -> later.sideOf(node) == Epoch.NO_SIDE)
            .mapToLong(Epoch::startUs)
            .findFirst()
            .orElse(evidence.endUs);
    return evidence.memberships(node).stream()
        .mapToLong(Membership::joinedUs)
        .filter(joinedUs -> joinedUs >= startUs && joinedUs < nextCrashUs)
        .findFirst()
        .orElse(startUs);
  }
}
