package harrow.protocol.register;

import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.station.Agenda;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Where this device's last membership of one group ended. Its next join or leave says so, and a
 * member that did not see it end there knows that it may have missed something (V24, V25).
 *
 * <p>Any start may be from an old disk, so only the present run can vouch for that. The disk says
 * only that there was a membership, and of what kind.
 */
public final class LastMembership {
  private static final long NONE = 0;

  /** It is no leave's end, and stands for whatever earlier runs have done. */
  private static final long UNKNOWN = 1;

  private final Agenda agenda;
  private long end = NONE;
  private long endedUs;
  private boolean hadVisitor;
  private boolean hasVisitor;
  private boolean hadBelonged;
  private boolean hasBelonged;
  private int lastJoin;
  private List<byte[]> records = List.of();

  LastMembership(Agenda agenda) {
    this.agenda = agenda;
    endedUs = agenda.nowUs();
  }

  void restore(byte[] record) {
    Reader in = new Reader(record);
    boolean hadEnd = in.id() != NONE;
    end = UNKNOWN;
    hadVisitor = in.remaining() > 0 ? in.flag() : hadEnd;
    hadBelonged = in.remaining() > 0 && in.flag();
    records = List.of(record);
  }

  /** The register shows that there was one, though its record may be lost. */
  void presume() {
    hadVisitor = true;
    end = UNKNOWN;
  }

  /** What a joiner answers a roll call with. */
  public Holding holding() {
    return end == NONE
        ? new Holding(0, 0, 0, new BitSet())
        : Holding.ofReturn(end, (agenda.nowUs() - endedUs) / Agenda.MS);
  }

  public void onJoin() {
    if (records.isEmpty()) {
      save();
    }
  }

  public void onView(Incarnation membership) {
    lastJoin = membership.join();
  }

  /** The number of this run's last join that led to a view, or 0 if none has. */
  int lastJoin() {
    return lastJoin;
  }

  /** A membership that had no view has no end. */
  public void onLeft(OptionalLong reached) {
    if (reached.isPresent()) {
      end = reached.getAsLong();
      endedUs = agenda.nowUs();
    }
  }

  /** See {@link harrow.protocol.api.Protocol#expectVisitor}. */
  public void expectVisitor(boolean expected) {
    if (hasVisitor != expected) {
      hasVisitor = expected;
      save();
      agenda.soon();
    }
  }

  /** Whether an earlier run expected a visitor, or its record does not say. */
  boolean hadVisitor() {
    return hadVisitor;
  }

  void onBelonging() {
    if (!hasBelonged) {
      hasBelonged = true;
      if (!records.isEmpty()) {
        save();
      }
    }
  }

  /** Whether the device belonged in an earlier run, under any credential. */
  boolean hadBelonged() {
    return hadBelonged;
  }

  /** What the disk should keep. It is the same list until something has changed. */
  List<byte[]> records() {
    return records;
  }

  /** Earlier builds kept an end in its first field. */
  private void save() {
    records =
        List.of(
            new Writer(Long.BYTES + 2)
                .id(UNKNOWN)
                .flag(hadVisitor || hasVisitor)
                .flag(hadBelonged || hasBelonged)
                .toBytes());
  }
}
