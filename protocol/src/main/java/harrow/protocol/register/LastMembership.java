package harrow.protocol.register;

import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.station.Agenda;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Where this device's last membership of one group ended. Its next join says so, and a member that
 * did not see it end there knows that it may have missed something (V24).
 */
public final class LastMembership {
  private static final long NONE = 0;

  /** It is no leave's end. The disk holds it during a membership, in case the node is killed. */
  private static final long UNKNOWN = 1;

  private final Agenda agenda;
  private long end = NONE;
  private long endedUs;
  private boolean hadVisitor;
  private boolean hasVisitor;
  private boolean hadBelonged;
  private boolean hasBelonged;
  private long savedEnd = NONE;
  private List<byte[]> records = List.of();

  LastMembership(Agenda agenda) {
    this.agenda = agenda;
    endedUs = agenda.nowUs();
  }

  void restore(byte[] record) {
    Reader in = new Reader(record);
    end = in.id();
    savedEnd = end;
    hadVisitor = in.remaining() > 0 ? in.flag() : end != NONE;
    hadBelonged = in.remaining() > 0 && in.flag();
    records = List.of(record);
  }

  /** The register shows that there was one. The record of its end may be lost, or never written. */
  void presume() {
    hadVisitor = true;
    forgetEnd();
  }

  /** The device may have been in views that this disk does not know of. */
  void forgetEnd() {
    end = UNKNOWN;
    save(end);
  }

  /** What a joiner answers a roll call with. */
  public Holding holding() {
    return end == NONE
        ? new Holding(0, 0, 0, new BitSet())
        : Holding.ofReturn(end, (agenda.nowUs() - endedUs) / Agenda.MS);
  }

  public void onJoin() {
    save(UNKNOWN);
  }

  /** A membership that had no view has no end. */
  public void onLeft(OptionalLong reached) {
    if (reached.isPresent()) {
      end = reached.getAsLong();
      endedUs = agenda.nowUs();
    }
    save(end);
  }

  /** See {@link harrow.protocol.api.Protocol#expectVisitor}. */
  public void expectVisitor(boolean expected) {
    if (hasVisitor != expected) {
      hasVisitor = expected;
      save(savedEnd);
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
        save(savedEnd);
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

  private void save(long reached) {
    savedEnd = reached;
    records =
        List.of(
            new Writer(Long.BYTES + 2)
                .id(reached)
                .flag(hadVisitor || hasVisitor)
                .flag(hadBelonged || hasBelonged)
                .toBytes());
  }
}
