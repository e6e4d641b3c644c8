package harrow.store;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Signs the voidings that take the place of a revoked device's values (X13). That device may have
 * rightly replaced an earlier value before it was lost, so none stands again unless its author knew
 * of the revocation when it put it.
 */
final class RevokedValues {
  /**
   * The voidings of keys that only one revoked author had written weigh at most this fraction of a
   * share. They are kept for good, so a thief that had invented keys would otherwise use up every
   * honest member's room. Each further key gets only a note, until an older value comes.
   */
  private static final int SHARE_DIVISOR = 4;

  private final Records records;
  private final Limits limits;
  private final Map<Credential, Long> voidedBytes = new HashMap<>();

  RevokedValues(Records records, Limits limits) {
    this.records = records;
    this.limits = limits;
  }

  /** The voidings that keep that value from standing, highest first. With no value, all do. */
  static List<Held> voidingsOver(@Nullable Held value, Versions versions) {
    long timeUs = value == null ? -1 : value.record().stamp().timeUs();
    Set<String> devices = new HashSet<>();
    List<Held> over = new ArrayList<>();
    for (Held held : versions.all()) {
      if (StandIn.voiding(held) instanceof StandIn word
          && devices.add(word.device())
          && timeUs < Math.min(word.standsFromUs(), held.record().stamp().timeUs())) {
        over.add(held);
      }
    }
    return over;
  }

  /**
   * What is to take a void record's place, unless a note will do. It has the record's own time, so
   * that it beats and loses to the same values. A time that no clock follows is lowered, which
   * frees the key.
   */
  @Nullable Held voidingFor(Slot key, Held lost, Versions left) {
    Credential author = lost.author();
    records.savedClock.load();
    records.clock.follow(lost.record().stamp().timeUs());
    long timeUs = Math.min(lost.record().stamp().timeUs(), records.clock.nowUs());
    if (left.top() != null
        || voidedBytes.getOrDefault(author, 0L) < limits.authorBytes() / SHARE_DIVISOR) {
      Held voiding = voiding(lost, author.name(), timeUs, timeUs);
      voidedBytes.merge(author, (long) voiding.record().weight(), Long::sum);
      return voiding;
    }
    records.shelf.putNote(
        NoteKinds.FLOOR, key.rest(), new Writer(32).id(timeUs).text(author.name()).toBytes());
    return null;
  }

  /** The voiding for a key that has only a note, if that record is older than the note. */
  @Nullable Held notedVoidingOver(Slot key, Held offered, Versions held) {
    if (held.top() != null
        || records.isRevoked()
        || !(records.shelf.note(NoteKinds.FLOOR, key.rest()) instanceof byte[] note)) {
      return null;
    }
    Reader floor = new Reader(note);
    long floorUs = floor.id();
    return offered.record().stamp().timeUs() < floorUs
        ? voiding(offered, floor.remaining() > 0 ? floor.text() : "?", floorUs, floorUs)
        : null;
  }

  /** Later voidings, which let a value stand that this node put when it knew of the revocation. */
  List<Held> correctionsOf(Versions versions) {
    List<Held> corrections = new ArrayList<>();
    for (Held value : versions.values()) {
      if (!records.hasOwnKey(value.author()) || records.isRevoked()) {
        continue;
      }
      long putUs = value.record().stamp().timeUs();
      for (Held held : voidingsOver(value, versions)) {
        long timeUs = held.record().stamp().timeUs();
        if (StandIn.voiding(held) instanceof StandIn word
            && records.revocations.knownSinceUs(word.device()) < putUs
            && records.clock.canSucceed(timeUs)) {
          corrections.add(voiding(value, word.device(), putUs, timeUs + 1));
        }
      }
    }
    return corrections;
  }

  private Held voiding(Held ofKey, String device, long standsFromUs, long timeUs) {
    Draft nothing = Draft.clearing(ofKey.record().draft().key());
    return records.sign(new StandIn(device, standsFromUs, 0).at(timeUs, nothing), Ancestry.NONE);
  }
}
