package harrow.lab.check;

import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import harrow.lab.record.Spread;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import java.util.ArrayList;
import java.util.List;

/** For one sender, the spans from each touch of its group until its next view. */
final class Hits {
  private record Span(long fromUs, long untilUs) {}

  private final Evidence evidence;
  private final int node;
  private final List<Span> spans = new ArrayList<>();

  Hits(Evidence evidence, SeatRecord seat) {
    this.evidence = evidence;
    this.node = seat.node();
    for (Epoch epoch : evidence.history.epochs()) {
      if (epoch.step().isPresent()) {
        seat.memberships().forEach(membership -> add(epoch.startUs(), membership));
      }
    }
  }

  /** Whether the message was open during one of the spans. */
  boolean hit(SeatRecord.Offered message) {
    long closedUs =
        message.waitUs() == Spread.INFINITE ? Long.MAX_VALUE : message.dueUs() + message.waitUs();
    return spans.stream()
        .anyMatch(span -> message.dueUs() < span.untilUs() && span.fromUs() <= closedUs);
  }

  /** A touch that needs no view, such as one on another side, must not claim a much later one. */
  private void add(long touchedUs, Membership membership) {
    List<Tenure> tenures = membership.tenures();
    int next = (int) tenures.stream().filter(each -> each.installedUs() < touchedUs).count();
    if (next == 0 || membership.endedUs() <= touchedUs) {
      return;
    }
    long nextUs = next < tenures.size() ? tenures.get(next).installedUs() : membership.endedUs();
    long restUs = touchedUs + History.QUIET_US;
    if (nextUs <= restUs || !serves(tenures.get(next - 1), restUs)) {
      spans.add(new Span(touchedUs, nextUs));
    }
  }

  private boolean serves(Tenure tenure, long atUs) {
    Epoch epoch = evidence.history.at(atUs - 1);
    int side = epoch.sideOf(node);
    return tenure.rekeyingUs() >= atUs
        && side != Epoch.NO_SIDE
        && evidence.view(tenure.view()).roster().fits(epoch.core(side), epoch.sides().get(side));
  }
}
