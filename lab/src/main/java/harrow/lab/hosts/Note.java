package harrow.lab.hosts;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import harrow.lab.check.Findings;
import harrow.lab.record.SeatRecord;
import harrow.lab.schedule.Freeze;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** All that machines tell each other. Each is a measurement; none names anything to run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
sealed interface Note {
  /** Opens a connection. The run is a digest of all that the machines must have in common. */
  record Hello(String run) implements Note {}

  record Ping(long sentUs) implements Note {}

  record Pong(long sentUs, long answeredUs) implements Note {}

  /** What this machine's nodes sent before an event that asks who is busiest. */
  record Bytes(int question, long askedUs, Map<Integer, Long> byNode) implements Note {}

  record Ranking(int question, List<Integer> nodes) implements Note {}

  /** A machine has answered no probe since this time. */
  record Silent(int machine, long sinceUs) implements Note {}

  /** Nor does it answer the hub. */
  record Lost(int machine) implements Note {}

  record Finished(Summary summary) implements Note {}

  /**
   * When each lost machine was last heard, all freezes, and the groups that have yet to be judged.
   */
  record Roll(int round, Map<Integer, Long> lostUs, List<Freeze> freezes, List<Integer> groups)
      implements Note {}

  /** One machine's records of the groups that the receiver judges, and how its clock stands. */
  record Seats(int round, long clockAheadUs, List<SeatRecord> seats) implements Note {}

  /**
   * What a judge found.
   *
   * @param unheard machines whose records did not reach it; their groups are not among those judged
   */
  record Judged(List<Integer> groups, Set<Integer> unheard, Findings findings) implements Note {}

  /** The report has been written. */
  record Over(boolean passed) implements Note {}
}
