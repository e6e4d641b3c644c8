package harrow.lab.check;

import harrow.lab.record.SeatRecord;
import harrow.lab.record.Spread;
import harrow.lab.scenario.Priority;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import java.util.List;

/** Counts a group's messages and sorts their waits: in all, calm, hit, by second and by event. */
final class Waits {
  /** A message due just before a cut is still on its way when the cut comes. */
  private static final long IN_FLIGHT_US = 500_000;

  private static final long SLOW_US = 500_000;

  private Waits() {}

  static void measure(Evidence evidence, Findings findings) {
    StageTally tally = new StageTally();
    findings.stagesByGroup.put(evidence.group.name(), tally);
    List<Long> touchesUs = evidence.history.epochs().stream().map(Epoch::startUs).toList();
    for (SeatRecord seat : evidence.seats.values()) {
      Stages stages = new Stages(seat.memberships(), touchesUs);
      findings.resent += seat.sends().size() - seat.offered().size();
      Hits hits = new Hits(evidence, seat);
      for (SeatRecord.Offered message : seat.offered()) {
        findings.fates.merge(message.fate(), 1L, Long::sum);
        if (message.fate() != SeatRecord.Fate.ABANDONED && message.fate() != SeatRecord.Fate.SHED) {
          if (message.priority() == Priority.URGENT) {
            findings.urgentWaits.add(message.waitUs());
          }
          measure(evidence, findings, message.dueUs(), message.waitUs());
          if (message.waitUs() != Spread.INFINITE) {
            tally.add(message.dueUs() - evidence.zeroUs, stages.timesUs(message));
          }
          if (hits.hit(message)) {
            findings.hitWaits.add(message.waitUs());
          }
        }
      }
      seat.memberships()
          .forEach(each ->
              each.tenures().forEach(tenure -> findings.deliveries += tenure.delivered().count()));
    }
  }

  private static void measure(Evidence evidence, Findings findings, long dueUs, long waitUs) {
    findings.waits.add(waitUs);
    findings.tail.waited(evidence, dueUs, waitUs);
    findings
        .seconds
        .computeIfAbsent((int) ((dueUs - evidence.zeroUs) / 1_000_000), _ -> new Spread())
        .add(waitUs);
    if (evidence.history.calm(dueUs)) {
      findings.calmWaits.add(waitUs);
    }
    Epoch epoch = evidence.history.at(dueUs + IN_FLIGHT_US);
    if (epoch.step().isPresent()
        && (epoch.disturbed() || dueUs < epoch.startUs() + History.QUIET_US)) {
      Findings.Aftermath aftermath = findings.aftermath(epoch.step().get().index());
      aftermath.waits.add(waitUs);
      aftermath.slow += waitUs > SLOW_US ? 1 : 0;
    }
  }
}
