package harrow.lab.check;

import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.Violations;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Judges a run from what its clients sent and got, and from what was done to it. It knows nothing
 * of the protocol.
 */
public final class Checker {
  private final Recording run;
  private final Rosters rosters;
  private final IntToLongFunction clockAheadUs;

  /** Only the plan, the steps and the times of the recording are used until {@link #judgeAll}. */
  public Checker(Recording run) {
    this(run, _ -> 0);
  }

  /** For nodes that were recorded by different clocks, given how far ahead each node's was. */
  public Checker(Recording run, IntToLongFunction clockAheadUs) {
    this.clockAheadUs = clockAheadUs;
    this.run = run;
    this.rosters = new Rosters(run.plan());
  }

  /** Judges a recording that holds every node. */
  public Findings judgeAll() {
    Findings findings = new Findings();
    run.seats().forEach((group, seats) -> judge(group, seats, findings));
    run.nodes().forEach(findings::add);
    return findings;
  }

  /** Judges one group, given the seats of all its members from wherever they ran. */
  public void judge(int group, List<SeatRecord> seats, Findings findings) {
    Evidence evidence = new Evidence(run, group, seats, rosters, findings.violations);
    seats.forEach(seat -> findings.violations.addAll(seat.violations()));
    Keys.check(evidence);
    KeyAudits.check(evidence, findings);
    Order.check(evidence);
    Provenance.check(evidence, clockAheadUs);
    Outcomes.check(evidence);
    Keeping.check(evidence, findings.kept);
    checkFormed(evidence);
    Touches touches = new Touches(evidence);
    Deadlines.check(evidence, touches, findings);
    NeedlessViews.check(evidence, touches, findings);
    findings.evictions += Evictions.count(evidence);
    Waits.measure(evidence, findings);
    findings.add(Lanes.of(evidence));
    if (evidence.history.epochs().getFirst().disturbed()) {
      findings.beyondLimits.add(evidence.group.name());
    }
  }

  /** A group's faults, rekeyings and views as lines of text, in order of time. */
  public List<String> diary(int group, List<SeatRecord> seats) {
    return Diary.of(new Evidence(run, group, seats, rosters, Violations.none()));
  }

  /** A run that never began has no epoch to judge. */
  private static void checkFormed(Evidence evidence) {
    int[] members = evidence.group.members().stream().mapToInt(node -> node).toArray();
    Side all = new Side(evidence, members, members, evidence.zeroUs + 1);
    if (evidence.zeroUs == evidence.endUs
        && all.hasWitnesses()
        && all.agreedBy(evidence.zeroUs, evidence.zeroUs).isEmpty()) {
      evidence.breach(
          Promise.DEADLINES, evidence.zeroUs, "never formed: " + all.describe(evidence.zeroUs));
    }
  }
}
