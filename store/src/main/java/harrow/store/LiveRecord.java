package harrow.store;

import static harrow.protocol.station.Agenda.MS;

import harrow.crypto.Credential;
import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * A record as the payload of a message, with all that a member needs to check it (X4).
 *
 * @param freshMs the least time that it has left
 */
public record LiveRecord(long ageMs, byte[] credential, long freshMs, SignedRecord record) {
  static final long MAX_AGE_MS = Draft.MAX_LIFETIME_S * 1000;

  /** Throws {@link MalformedException}. It checks neither the credential nor the signature. */
  public static LiveRecord of(Payload payload) {
    Reader in = new Reader(payload.bytes());
    return new LiveRecord(
        readAgeMs(in), in.raw(in.upTo(Credential.MAX_BYTES)), readAgeMs(in), SignedRecord.read(in));
  }

  static long readAgeMs(Reader in) {
    return Math.min(in.number(), MAX_AGE_MS);
  }

  /** It has waited for at least so long, and at most for so long. */
  public LiveRecord olderBy(long ms, long mostMs) {
    long leftUs = Freshness.until(0, (freshMs - Math.max(0, mostMs)) * MS);
    return new LiveRecord(
        Math.min(ageMs + Math.clamp(ms, 0, MAX_AGE_MS), MAX_AGE_MS),
        credential,
        Math.max(0, leftUs) / MS,
        record);
  }

  public Payload toPayload() {
    byte[] bytes = record.encode();
    Writer out = new Writer(16 + credential.length + bytes.length);
    return new Payload(
        out.number(ageMs).blob(credential).number(freshMs).raw(bytes).toBytes(), false, true);
  }
}
