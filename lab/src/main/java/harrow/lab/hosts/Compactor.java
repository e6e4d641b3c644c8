package harrow.lab.hosts;

import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Delivered;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Tenure;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps one copy of what hundreds of records repeat: the members of a view, and what was delivered
 * in it. Only equal things are shared, so no difference is hidden from the checker.
 */
final class Compactor {
  private final Map<List<String>, List<String>> names = new ConcurrentHashMap<>();
  private final Map<List<SeatRecord.Run>, List<SeatRecord.Run>> runs = new ConcurrentHashMap<>();
  private final Map<ByteBuffer, byte[]> trails = new ConcurrentHashMap<>();

  SeatRecord compact(SeatRecord seat) {
    return new SeatRecord(
        seat.node(),
        seat.group(),
        seat.memberships().stream().map(this::compact).toList(),
        seat.sends(),
        seat.offered(),
        seat.kept(),
        seat.violations());
  }

  private Membership compact(Membership membership) {
    return new Membership(
        membership.me(),
        membership.joinedUs(),
        membership.leaveAskedUs(),
        membership.endedUs(),
        membership.ending(),
        membership.tenures().stream().map(this::compact).toList());
  }

  private Tenure compact(Tenure tenure) {
    Delivered delivered = tenure.delivered();
    return new Tenure(
        tenure.view(),
        tenure.keyId(),
        tenure.audit(),
        names.computeIfAbsent(tenure.members(), same -> same),
        names.computeIfAbsent(tenure.movedWith(), same -> same),
        tenure.cause(),
        tenure.installedUs(),
        tenure.rekeyingUs(),
        new Delivered(
            delivered.hash(),
            trails.computeIfAbsent(ByteBuffer.wrap(delivered.trail()), _ -> delivered.trail()),
            runs.computeIfAbsent(delivered.runs(), same -> same)));
  }
}
