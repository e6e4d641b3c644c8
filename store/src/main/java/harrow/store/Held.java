package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;

/**
 * A record whose signature has been checked.
 *
 * @param bornUs when its age was 0, on the {@linkplain Storage#nowUs storage's clock}
 * @param freshUntilUs its {@link Freshness}
 */
public record Held(SignedRecord record, Credential author, long bornUs, long freshUntilUs) {
  /** One whose age has no upper bound. */
  public Held(SignedRecord record, Credential author, long bornUs) {
    this(record, author, bornUs, Freshness.UNKNOWN);
  }

  /** The same for one that was put on this machine, so that its age is exact. */
  Held asPutHere() {
    return dueUs() == NEVER ? this : new Held(record, author, bornUs, dueUs());
  }

  /** For so long it has surely not expired. It is 0 for one that never does. */
  long freshUs(long nowUs) {
    return dueUs() == NEVER ? 0 : Freshness.leftUs(Math.min(freshUntilUs, dueUs()), nowUs);
  }

  /** When it must be erased or deleted, if that has yet to happen. */
  public long dueUs() {
    Draft draft = record.draft();
    return draft.expires() && !record.erased() ? bornUs + draft.lifetimeS() * SECOND : NEVER;
  }

  long ageMs(long nowUs) {
    return Math.clamp((nowUs - bornUs) / MS, 0, LiveRecord.MAX_AGE_MS);
  }

  LiveRecord toLive(long nowUs) {
    return new LiveRecord(ageMs(nowUs), author.encode(), freshUs(nowUs) / MS, record);
  }

  Held moved() {
    return new Held(record.move(), author, bornUs, freshUntilUs);
  }

  Held as(SignedRecord.Form form) {
    return new Held(record.as(form), author, bornUs, freshUntilUs);
  }

  /** Its record, without the payload if that has expired. */
  SignedRecord recordAt(long nowUs) {
    return dueUs() <= nowUs ? record.erase() : record;
  }
}
