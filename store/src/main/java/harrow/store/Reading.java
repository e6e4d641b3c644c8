package harrow.store;

import static harrow.protocol.station.Agenda.MS;

import harrow.store.SignedRecord.Form;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What watchers are told of a key (X12, X13). It follows from the key's records alone, so members
 * that hold the same tell the same.
 *
 * @param stamp the highest of all, so that it never falls while a watcher is behind
 * @param latest the highest value that a client has put, if there is any
 * @param voiding the word that a revoked device may have rightly replaced that value, if any
 * @param heads the values that no other is known to have seen
 */
record Reading(Stamp stamp, @Nullable Held latest, @Nullable Held voiding, List<Held> heads) {
  static @Nullable Reading of(Versions versions) {
    if (!(versions.top() instanceof Held top)) {
      return null;
    }
    List<Held> heads = versions.heads();
    Held latest = heads.isEmpty() ? null : heads.getFirst();
    List<Held> voidings = RevokedValues.voidingsOver(latest, versions);
    return new Reading(
        top.record().stamp(), latest, voidings.isEmpty() ? null : voidings.getFirst(), heads);
  }

  /** Whether a watcher that holds that reading must forget it, since no higher stamp says so. */
  boolean withdraws(Reading earlier) {
    return stamp.equals(earlier.stamp)
        && (stands() != earlier.stands()
            || source().record().lacksPayload() != earlier.source().record().lacksPayload()
            || !source().record().stamp().equals(earlier.source().record().stamp()));
  }

  private boolean stands() {
    return voiding == null;
  }

  /** The record whose payload is told. */
  Held source() {
    if (voiding == null) {
      return heads.getFirst();
    }
    // A voiding of an earlier format may carry a payload itself, or know of a later one than this.
    return latest != null
            && !latest.record().draft().clear()
            && StandIn.voiding(voiding) instanceof StandIn word
            && latest.record().stamp().timeUs() >= word.putUs()
        ? latest
        : voiding;
  }

  Replica.Value toValue(long nowUs) {
    Held signer = voiding == null ? source() : voiding;
    SignedRecord source = source().recordAt(nowUs);
    Content content = signer.record().content();
    Draft draft = source.draft();
    Draft told =
        source.lacksPayload()
            ? Draft.clearing(draft.key())
            : new Draft(
                draft.key(), draft.payload(), draft.clear() || !stands(), draft.lifetimeS());
    SignedRecord record =
        new SignedRecord(
            new Content(
                content.kind(), content.timeUs(), told, content.claimant(), content.claimedUs()),
            source.ancestry(),
            source.moved(),
            source.form(),
            source.signature(),
            stamp);
    List<Replica.Value> conflicts =
        heads.stream()
            .map(head -> Replica.Value.of(head, nowUs, false))
            .filter(head -> head.record().form() == Form.WHOLE && differ(head.record(), record))
            .toList();
    return new Replica.Value(
        record,
        signer.author().name(),
        source().ageMs(nowUs),
        source().freshUs(nowUs) / MS,
        false,
        conflicts);
  }

  /** Nothing is lost with a value that says just what the key does. */
  private static boolean differ(SignedRecord one, SignedRecord other) {
    boolean clears = one.draft().clear();
    return clears != (other.draft().clear() || other.erased())
        || (!clears
            && !Arrays.equals(one.draft().payload().bytes(), other.draft().payload().bytes()));
  }
}
