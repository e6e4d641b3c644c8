package harrow.lab.hunt;

import harrow.lab.draws.Draw;
import harrow.lab.draws.Trial;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import harrow.lab.report.Report;
import harrow.lab.sim.Simulation;
import java.util.List;

/** The two hunts as trials. Each goes through all its seeds under one draw, and then the next. */
public final class Hunts {
  /** Random scenarios, which must keep every promise and miss no message. */
  public static final Trial PLAIN = Trial.overSeeds("hunt", 500, Hunts::plain);

  /**
   * Random faults under heavy traffic. Nothing unsafe may happen, every send must end, and a minute
   * after the last fault the group must have settled. How soon is for other trials to ask.
   */
  public static final Trial LOADED = Trial.overSeeds("loaded-hunt", 160, Hunts::loaded);

  private Hunts() {}

  /**
   * The two runs of {@link Hunt#trySeed}, of which a late view in the first does not spare the
   * second.
   */
  private static Draw plain(int seed, int draw) {
    Inventor inventor = new Inventor(seed);
    Draft draft = inventor.invent();
    Simulation.Run run = Simulation.run(draft.plan(), Draw.rig(draw));
    Draw first = Draw.of(run.judge().report());
    return inventor
        .aim(draft, run.recording())
        .map(aimed -> first.and(Draw.of(Trial.simulate(aimed.plan(), draw))))
        .orElse(first);
  }

  private static Draw loaded(int seed, int draw) {
    Simulation.Run run = Simulation.run(Loaded.invent(seed).plan(), Draw.rig(draw));
    Report report = run.judge().report();
    long probeUs = run.recording().zeroUs() + Loaded.PROBE_S * 1_000_000L;
    return Draw.of(report)
        .ignoring("late", "needless", "not_applied")
        .demand(report.messages().stable() > 0, "missed", "no message was confirmed")
        .demand(
            report.detail().counters().get("views_stalled") == 0,
            "unsettled",
            "a view stood still until the backstop ended it")
        .demand(
            run.recording().seats().values().stream().allMatch(seats -> settled(seats, probeUs)),
            "unsettled",
            "a group had not settled");
  }

  /** Whether those that run at the end have shared one open view of just themselves since then. */
  private static boolean settled(List<SeatRecord> seats, long sinceUs) {
    List<Membership> running =
        seats.stream()
            .flatMap(seat -> seat.memberships().stream())
            .filter(membership -> membership.ending() == Ending.OPEN)
            .toList();
    if (running.stream().anyMatch(membership -> membership.tenures().isEmpty())) {
      return false;
    }
    List<Tenure> last = running.stream().map(each -> each.tenures().getLast()).toList();
    return last.stream()
        .allMatch(tenure ->
            tenure.view().equals(last.getFirst().view())
                && tenure.members().size() == running.size()
                && tenure.installedUs() < sinceUs
                && tenure.rekeyingUs() == SeatRecord.NEVER);
  }
}
