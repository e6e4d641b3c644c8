package harrow.protocol.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Map;
import java.util.Set;

/**
 * Since when, by the group's clock, this node has known of each revocation (X1). What a device
 * wrote after that is surely not its owner's last word, and must not cost this node a value.
 */
final class KnownRevocations {
  /** With a device's name, it is the claimant of a clearing that stands for that device's value. */
  private static final String MARK = "revoked ";

  private final Records records;
  private Map<String, Integer> noted = Map.of();

  KnownRevocations(Records records) {
    this.records = records;
  }

  static String claimantFor(String device) {
    return MARK + device;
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
      noted = records.authors.revoked();
    }
  }

  /** Whether it clears a key for what a device wrote when this node knew it to be revoked. */
  boolean cameBefore(Content clearing) {
    return clearing.draft().clear()
        && clearing.claimedUs() == 0
        && clearing.claimant().startsWith(MARK)
        && records.shelf.note(
                NoteKinds.REVOCATION, idOf(clearing.claimant().substring(MARK.length())))
            instanceof byte[] note
        && new Reader(note).id() < clearing.timeUs();
  }

  private long idOf(String device) {
    return records
        .slotOf(RecordKind.CLAIM, device + "/" + records.authors.revoked().get(device))
        .rest();
  }

  void onRollback() {
    noted = Map.of();
  }
}
