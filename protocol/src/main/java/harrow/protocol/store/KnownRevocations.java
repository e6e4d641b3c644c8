package harrow.protocol.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Map;
import java.util.Set;

/**
 * Since when, by the group's clock, this node has known of each revocation (X1). A value that it
 * has put since then must not be lost to that device.
 */
final class KnownRevocations {
  /** With a device's name, it is the claimant of a clearing that stands for that device's value. */
  private static final String MARK = "revoked ";

  /** The claimant of a value that has been signed again. The time of its claim is its first. */
  static final String RESTORED = MARK + "/restored";

  private final Records records;
  private Map<String, Integer> noted = Map.of();

  KnownRevocations(Records records) {
    this.records = records;
  }

  static String claimantFor(String device) {
    return MARK + device;
  }

  @SuppressWarnings("ReferenceEquality") // It can be long, and is replaced when it changes.
  private boolean areNoted() {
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

  /** Whether this node's own value should stand, although the other has the higher stamp. */
  boolean outranks(Content own, Content other) {
    if (isForRevoked(own)) {
      return false;
    }
    if (other.claimant().equals(RESTORED)) {
      return firstTimeUs(own) > firstTimeUs(other);
    }
    return isForRevoked(other)
        && records.shelf.note(NoteKinds.REVOCATION, idOf(other.claimant().substring(MARK.length())))
            instanceof byte[] note
        && new Reader(note).id() < firstTimeUs(own);
  }

  static long firstTimeUs(Content value) {
    return value.claimant().equals(RESTORED) ? value.claimedUs() : value.timeUs();
  }

  private static boolean isForRevoked(Content clearing) {
    return clearing.draft().clear()
        && clearing.claimedUs() == 0
        && clearing.claimant().startsWith(MARK);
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
