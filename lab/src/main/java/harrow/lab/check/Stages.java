package harrow.lab.check;

import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import harrow.lab.report.Anatomy.Stage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Divides the waits of one sender into stages. */
final class Stages {
  private record Spell(Stage stage, long fromUs, long untilUs) {}

  /** They do not overlap. */
  private final List<Spell> spells = new ArrayList<>();

  /** Takes the times at which something happened to the sender's group, ascending. */
  Stages(List<Membership> memberships, List<Long> touchesUs) {
    for (Membership membership : memberships) {
      List<Tenure> tenures = membership.tenures();
      for (int next = 1; next < tenures.size(); next++) {
        add(tenures.get(next - 1), tenures.get(next), touchesUs);
      }
    }
  }

  /** By the stages' order. They add up to its wait, which must be finite. */
  long[] timesUs(SeatRecord.Offered message) {
    long[] timesUs = new long[Stage.values().length];
    long endUs = message.dueUs() + message.waitUs();
    long answeredUs = Math.min(message.answeredUs(), endUs);
    long orderedUs = Math.min(Math.max(message.orderedUs(), message.dueUs()), answeredUs);
    divide(Stage.ORDERING, message.dueUs(), orderedUs, timesUs);
    divide(Stage.RECEIPTS, orderedUs, answeredUs, timesUs);
    timesUs[Stage.MERGING.ordinal()] += endUs - answeredUs;
    return timesUs;
  }

  private void divide(Stage otherwise, long fromUs, long untilUs, long[] timesUs) {
    timesUs[otherwise.ordinal()] += untilUs - fromUs;
    for (Spell spell : spells) {
      long sharedUs = Math.min(untilUs, spell.untilUs()) - Math.max(fromUs, spell.fromUs());
      if (sharedUs > 0) {
        timesUs[spell.stage().ordinal()] += sharedUs;
        timesUs[otherwise.ordinal()] -= sharedUs;
      }
    }
  }

  /** A loss is dated by the last touch before the view ended, since its cause is not recorded. */
  private void add(Tenure tenure, Tenure next, List<Long> touchesUs) {
    long endedUs = Math.min(tenure.rekeyingUs(), next.installedUs());
    spells.add(new Spell(Stage.CHANGING, endedUs, next.installedUs()));
    if (!new HashSet<>(next.members()).containsAll(tenure.members())) {
      touchesUs.reversed().stream()
          .filter(atUs -> atUs < endedUs)
          .findFirst()
          .ifPresent(atUs ->
              spells.add(new Spell(Stage.NOTICING, Math.max(atUs, tenure.installedUs()), endedUs)));
    }
  }
}
