package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The claims that this node's clients hold in one group, with their wills (X9). */
public final class Claims {
  /** Names that nobody claims any more must not fill the store. */
  private static final long LIFETIME_S = 24 * 3600;

  /** The end of a claim with a will must outlast backups, as far as there is room. */
  private static final long ENDED_LIFETIME_S = 366 * LIFETIME_S;

  /** A claim that is still held is renewed this often. */
  public static final long RENEWAL_US = LIFETIME_S * SECOND / 3;

  /** The id of a note without a will, which says that one was put that no other member has. */
  public static final long UNHEARD = 2;

  private static final int NOTE_KIND = NoteKinds.CLAIM;

  /**
   * A will's message.
   *
   * @param dated whether its receivers must know its age, because it expires
   * @param timeUs the time in its stamp, or 0 if it has no key
   */
  public record Firing(Payload payload, Priority priority, boolean dated, long timeUs) {}

  /**
   * What this node keeps of a claim.
   *
   * @param firedUs the time in its will's stamp, or 0 until that has been put
   */
  private record Note(String name, Stamp stamp, @Nullable Will will, long firedUs) {
    byte[] encode() {
      Writer out =
          new Writer(256).text(name).id(stamp.timeUs()).id(stamp.digest()).flag(will != null);
      if (will != null) {
        will.draft().write(out);
        out.text(will.priority().name());
      }
      return out.id(firedUs).toBytes();
    }

    /** An earlier build wrote more after these fields, which is of no use now. */
    static Note read(Reader in) {
      return new Note(
          Draft.readString(in, Draft.MAX_NAME_BYTES),
          new Stamp(in.id(), in.id()),
          in.flag() ? new Will(Draft.read(in), Priority.valueOf(in.text())) : null,
          in.id());
    }

    Content content(RecordKind kind, long timeUs, Draft draft) {
      return new Content(kind, timeUs, draft, name, stamp.timeUs());
    }
  }

  private final Records records;
  private final Runnable announce;

  Claims(Records records, Runnable announce) {
    this.records = records;
    this.announce = announce;
  }

  /** The ids of the claims that have not been discarded, those of earlier runs included. */
  public List<Long> ids() {
    return records.shelf.notes(NOTE_KIND);
  }

  /** Claims a name under an odd id that the caller has drawn at random. */
  public Stamp claim(long id, String name, @Nullable Will will) {
    Held replaced = records.get(RecordKind.CLAIM, name);
    long timeUs = records.timeAfter(replaced);
    Content content = new Content(RecordKind.CLAIM, timeUs, draftOf(name), name, timeUs);
    Stamp stamp = records.write(content, replaced).record().stamp();
    Note note = new Note(name, stamp, will, 0);
    save(id, note);
    makeReady(id, note);
    announce.run();
    return stamp;
  }

  /** The wills of these claims, for use while the disk hangs. */
  public ReadyWills ready() {
    return records.wills;
  }

  private void makeReady(long id, Note note) {
    if (!(note.will instanceof Will will)) {
      return;
    }
    Draft draft = will.draft();
    boolean keyed = !draft.key().isEmpty();
    Versions versions = keyed ? records.values.of(draft.key()) : new Versions(List.of());
    Held held = versions.top();
    if (isSuperseded(note) || showsLaterClaim(held, note)) {
      records.wills.remove(id);
      return;
    }
    Ancestry seen =
        keyed
            ? records.values.ancestryOf(note.content(RecordKind.VALUE, 0, draft), versions)
            : null;
    records.wills.add(
        id,
        note.name,
        note.stamp.timeUs(),
        will,
        held == null ? 0 : held.record().stamp().timeUs(),
        timeUs ->
            records
                .signAt(0, note.content(RecordKind.VALUE, timeUs, draft), seen)
                .toLive(0)
                .toPayload());
  }

  void noteUnheard() {
    save(UNHEARD, new Note("", new Stamp(0, 0), null, 0));
  }

  /** Writes a claim again if its note is older, or gone as from a damaged or replaced file. */
  public void restore(long id, String name, Stamp stamp, @Nullable Will will) {
    if (!(note(id) instanceof Note held) || held.stamp.timeUs() < stamp.timeUs()) {
      Note note = new Note(name, stamp, will, 0);
      save(id, note);
      renew(id);
      makeReady(id, note);
    }
  }

  /** Gives a claim a new lifetime, without making it any later than another. */
  public void renew(long id) {
    if (note(id) instanceof Note note && !isSuperseded(note)) {
      long timeUs = justAfter(note, records.get(RecordKind.CLAIM, note.name));
      records.merge(records.sign(note.content(RecordKind.CLAIM, timeUs, draftOf(note.name))));
      announce.run();
    }
  }

  private static Draft draftOf(String name) {
    return draftOf(name, LIFETIME_S);
  }

  private static Draft draftOf(String name, long lifetimeS) {
    return new Draft(name, new Payload(new byte[0], false), false, lifetimeS);
  }

  /** A value's content, which names the claim if there is one of that id. */
  Content contentFor(long id, long timeUs, Draft draft) {
    return note(id) instanceof Note note
        ? note.content(RecordKind.VALUE, timeUs, draft)
        : new Content(RecordKind.VALUE, timeUs, draft, "", 0);
  }

  /** Throws a {@link Refusal} if there is no such claim. */
  public Stamp stampOf(long id) {
    if (note(id) instanceof Note note) {
      return note.stamp;
    }
    throw new Refusal("the claim of that name was refused");
  }

  /**
   * Marks the will of an earlier run's claim. That run may have discarded it on a disk that is
   * lost, and no member in reach need have heard so. One that it had put already is in no doubt.
   */
  public void presumeEnded(long id) {
    if (note(id) instanceof Note note && note.will instanceof Will will && note.firedUs == 0) {
      Will presumed = new Will(will.draft().asPresumed(), will.priority());
      long firedUs = putUs(note, will.draft());
      save(
          id,
          firedUs != 0
              ? new Note(note.name, note.stamp, will, firedUs)
              : new Note(note.name, note.stamp, presumed, putUs(note, presumed.draft())));
    }
  }

  /**
   * When that was put under the note's claim, or 0. The members keep a will that went out unsaved,
   * if only beneath what has replaced it (X12), and have given it back by now.
   */
  private long putUs(Note note, Draft draft) {
    if (draft.key().isEmpty()) {
      return 0;
    }
    return records.values.of(draft.key()).values().stream()
        .filter(value -> records.hasOwnKey(value.author()) && value.record().isOf(draft))
        .map(value -> value.record().content())
        .filter(it -> it.claimant().equals(note.name) && it.claimedUs() == note.stamp.timeUs())
        .mapToLong(Content::timeUs)
        .findFirst()
        .orElse(0);
  }

  /**
   * Stores a claim's will if it has a key, and returns its message unless there is none to send. It
   * may be called again until the claim is discarded, and the will keeps its stamp.
   *
   * @param unsavedUs the time of an earlier firing whose transaction may have failed, or 0
   */
  public Optional<Firing> fire(long id, long unsavedUs) {
    if (!(note(id) instanceof Note note)
        || !(note.will instanceof Will will)
        || isSuperseded(note)
        || records.wills.hasHeardLaterClaim(id)
        || records.shelf.hasEnded(id)) {
      return Optional.empty();
    }
    makeReady(id, note);
    Draft draft = will.draft();
    if (draft.key().isEmpty()) {
      return Optional.of(new Firing(draft.payload(), will.priority(), draft.expires(), 0));
    }
    Versions versions = records.values.of(draft.key());
    Held held = versions.top();
    if (showsLaterClaim(held, note)) {
      return Optional.empty();
    }
    long earlierUs = note.firedUs != 0 ? note.firedUs : unsavedUs;
    // One that went out while the disk hung must still follow the puts that were waiting for it.
    if (earlierUs == 0 && !isOwnSince(held, records.wills.firedUs(id))) {
      earlierUs = records.wills.firedUs(id);
    }
    long timeUs = earlierUs != 0 ? earlierUs : justAfter(note, held);
    records.wills.onFired(id, timeUs);
    Held fired =
        records.values.findOwn(versions, earlierUs, draft) instanceof Held saved
            ? saved
            : records.values.sign(note.content(RecordKind.VALUE, timeUs, draft), versions);
    if (earlierUs != 0 && held != null && held.record().beats(fired.record())) {
      return Optional.empty();
    }
    if (note.firedUs == 0) {
      records.merge(fired);
      save(id, new Note(note.name, note.stamp, will, timeUs));
    }
    return Optional.of(
        new Firing(
            fired.toLive(records.nowUs()).toPayload(), will.priority(), draft.expires(), timeUs));
  }

  private boolean isOwnSince(@Nullable Held held, long timeUs) {
    return held != null
        && records.hasOwnKey(held.author())
        && held.record().stamp().timeUs() > timeUs;
  }

  /**
   * Ends a claim for good. One with a will is followed by a claim that is just later, so that the
   * group voids that will if an old copy of this disk brings its note back.
   */
  public void discard(long id) {
    records.wills.remove(id);
    if (note(id) instanceof Note note
        && note.will != null
        && !isSuperseded(note)
        && !records.authors.isRevoked(records.self())) {
      long timeUs = justAfter(note, records.get(RecordKind.CLAIM, note.name));
      long endUs = note.stamp.timeUs() + 1;
      records.merge(
          records.sign(
              new Content(
                  RecordKind.CLAIM,
                  timeUs,
                  draftOf(note.name, records.hasRoomForClaims() ? ENDED_LIFETIME_S : LIFETIME_S),
                  note.name,
                  endUs)));
      announce.run();
    }
    records.shelf.removeNote(NOTE_KIND, id);
  }

  private void save(long id, Note note) {
    records.shelf.putNote(NOTE_KIND, id, note.encode());
  }

  private long justAfter(Note note, @Nullable Held replaced) {
    return Math.max(note.stamp.timeUs() + 1, records.justAfter(replaced));
  }

  private boolean isSuperseded(Note note) {
    return showsLaterClaim(records.get(RecordKind.CLAIM, note.name), note);
  }

  private static boolean showsLaterClaim(@Nullable Held held, Note note) {
    return held != null && held.record().content().showsClaimAfter(note.name, note.stamp.timeUs());
  }

  private @Nullable Note note(long id) {
    byte[] bytes = id == 0 ? null : records.shelf.note(NOTE_KIND, id);
    return bytes == null ? null : Note.read(new Reader(bytes));
  }
}
