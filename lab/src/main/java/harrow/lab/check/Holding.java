package harrow.lab.check;

import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import java.util.Objects;
import java.util.Optional;

/** One member in one view, with the views before and after it in reach. */
record Holding(int node, Membership membership, int index) {
  Tenure tenure() {
    return membership.tenures().get(index);
  }

  String me() {
    return membership.me();
  }

  String view() {
    return tenure().view();
  }

  int count() {
    return tenure().delivered().count();
  }

  Optional<Holding> previous() {
    return index == 0 ? Optional.empty() : Optional.of(new Holding(node, membership, index - 1));
  }

  /** Whether this is the first time that its member installed the view. */
  boolean isFirstOf(View view) {
    return Objects.requireNonNull(view.byMember().get(me())).index == index;
  }

  boolean isLast() {
    return index == membership.tenures().size() - 1;
  }

  /** When the member moved on or ended. */
  long untilUs() {
    return isLast() ? membership.endedUs() : membership.tenures().get(index + 1).installedUs();
  }
}
