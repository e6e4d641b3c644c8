package harrow.lab.record;

import harrow.lab.scenario.Priority;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Folds one member's deliveries in one view as they arrive. */
final class Folding {
  final String view;
  final Roster roster;
  final long installedUs;
  long rekeyingUs = SeatRecord.NEVER;

  private final String keyId;
  private final @Nullable KeyAudit audit;
  private final String cause;
  private final Roster movedWith;
  private final ByteArrayOutputStream trail = new ByteArrayOutputStream();
  private long hash;
  private int delivered;

  /** For each priority seen, and each position in the roster: first serial, last serial, count. */
  private final Map<Priority, int[]> runsByPriority = new EnumMap<>(Priority.class);

  Folding(long nowUs, ViewNotice notice, Rosters rosters) {
    view = notice.view();
    keyId = notice.keyId();
    audit = notice.audit();
    cause = notice.cause();
    roster = rosters.of(notice.members());
    movedWith = rosters.of(notice.movedWith());
    installedUs = nowUs;
  }

  long nextSeq() {
    return delivered + 1L;
  }

  /** Returns whether the message comes after its sender's previous one of that priority. */
  boolean add(int sender, Stamp stamp) {
    hash = stamp.chain(hash);
    trail.write((int) hash);
    delivered++;
    int[] runs = runsByPriority.computeIfAbsent(stamp.priority(), _ -> new int[3 * roster.size()]);
    int at = 3 * sender;
    boolean first = runs[at + 2]++ == 0;
    boolean inOrder = first || stamp.serial() > runs[at + 1];
    if (first) {
      runs[at] = stamp.serial();
    }
    runs[at + 1] = stamp.serial();
    return inOrder;
  }

  SeatRecord.Tenure close() {
    List<SeatRecord.Run> senders = new ArrayList<>();
    runsByPriority.forEach((priority, runs) -> {
      for (int at = 0; at < runs.length; at += 3) {
        if (runs[at + 2] > 0) {
          senders.add(
              new SeatRecord.Run(
                  roster.nodeAt(at / 3), priority, runs[at], runs[at + 1], runs[at + 2]));
        }
      }
    });
    return new SeatRecord.Tenure(
        view,
        keyId,
        audit,
        roster.members(),
        movedWith.members(),
        cause,
        installedUs,
        rekeyingUs,
        new SeatRecord.Delivered(hash, trail.toByteArray(), List.copyOf(senders)));
  }
}
