package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.Promise;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import harrow.lab.report.Report;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random faults under heavy traffic. Nothing unsafe may happen, every send must end, and a minute
 * after the last fault the group must have settled. How soon is for other tests to ask.
 */
class LoadedHuntTest {
  private static final int SEEDS = Integer.getInteger("loaded.seeds", 160);

  @Test
  void everySendEndsAndTheGroupSettles() {
    List<String> failures =
        LongStream.rangeClosed(1, SEEDS)
            .parallel()
            .mapToObj(Loaded::invent)
            .flatMap(draft ->
                faultsOf(draft).stream().limit(1).map(fault -> "# " + fault + "\n" + draft.toml()))
            .toList();

    assertThat(failures).as("scenarios for harrow lab run").isEmpty();
  }

  private static List<String> faultsOf(Draft draft) {
    Simulation.Run run = Simulation.run(draft.plan(), Rig.ENGINE);
    Report report = run.judge().report();
    List<String> faults = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      if (promise != Promise.DEADLINES && report.violations().get(promise.key()) > 0) {
        faults.add(promise.key() + " was broken");
      }
    }
    if (report.messages().missed() > 0 || report.messages().stable() == 0) {
      faults.add("the last messages were not confirmed");
    }
    if (report.detail().counters().get("views_stalled") > 0) {
      faults.add("a view stood still until the backstop ended it");
    }
    long probeUs = run.recording().zeroUs() + Loaded.PROBE_S * 1_000_000L;
    if (!run.recording().seats().values().stream().allMatch(seats -> settled(seats, probeUs))) {
      faults.add("a group had not settled");
    }
    return faults;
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
