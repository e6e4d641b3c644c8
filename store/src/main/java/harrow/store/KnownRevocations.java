package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Map;
import java.util.Set;

/**
 * Since when, by the group's clock, this node has known of each revocation (X1). A value that it
 * has put since then must not be lost to that device.
 */
final class KnownRevocations {

  private final Records records;
  private Map<String, Integer> noted = Map.of();

  KnownRevocations(Records records) {
    this.records = records;
  }

  @SuppressWarnings("ReferenceEquality") // It can be long, and is replaced when it changes.
  boolean areNoted() {
    return records.authors.revoked() == noted || records.authors.revoked().isEmpty();
  }

  void note() {
    if (!areNoted()) {
      Set<Long> known = Set.copyOf(records.shelf.notes(NoteKinds.REVOCATION));
      byte[] now = new Writer(8).id(records.timeAfter(null)).toBytes();
      records.authors.revoked().keySet().stream()
          .map(this::idOf)
          .filter(id -> !known.contains(id))
          .forEach(id -> records.shelf.putNote(NoteKinds.REVOCATION, id, now));
      records
          .authors
          .revoked()
          .forEach((device, generation) -> {
            if (!records.authors.isKept(device) && !known.contains(idOf(device))) {
              records.shelf.putNote(
                  NoteKinds.LOSS, idOf(device, 0), new Writer(8).number(generation).toBytes());
            }
          });
      noted = records.authors.revoked();
    }
  }

  long knownSinceUs(String device) {
    return records.shelf.note(NoteKinds.REVOCATION, idOf(device)) instanceof byte[] note
        ? new Reader(note).id()
        : NEVER;
  }

  /**
   * The last generation that it has known to be revoked as lost, or -1. Only its note may be left,
   * if an earlier version dropped the statement at a deputy's end.
   */
  long lastLost(String device) {
    return Math.max(
        records.authors.lastLost(device),
        records.shelf.note(NoteKinds.LOSS, idOf(device, 0)) instanceof byte[] note
            ? new Reader(note).number()
            : -1);
  }

  private long idOf(String device) {
    return idOf(device, records.authors.revoked().getOrDefault(device, -1));
  }

  private long idOf(String device, int generation) {
    return records.slotOf(RecordKind.CLAIM, device + "/" + generation).rest();
  }

  void onRollback() {
    noted = Map.of();
  }
}
