package harrow.store;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * All that an author signs.
 *
 * @param claimant the name on whose behalf it was written, or empty
 * @param claimedUs the time of that name's claim
 */
public record Content(RecordKind kind, long timeUs, Draft draft, String claimant, long claimedUs) {
  /** Whether it shows that the name was claimed again after that time. */
  boolean showsClaimAfter(String name, long sinceUs) {
    return claimant.equals(name) && claimedUs > sinceUs;
  }

  Content withBytes(byte[] bytes) {
    return new Content(kind, timeUs, draft.withBytes(bytes), claimant, claimedUs);
  }

  /** Its length as it is written. */
  int bytes() {
    Writer out = new Writer(256 + draft.payload().bytes().length);
    write(out);
    return out.size();
  }

  void write(Writer out) {
    draft.write(out.number(kind.code()).id(timeUs));
    out.text(claimant);
    if (!claimant.isEmpty()) {
      out.id(claimedUs);
    }
  }

  static Content read(Reader in) {
    RecordKind kind = in.oneOf(RecordKind.values());
    long timeUs = in.id();
    require(timeUs >= 0, "negative time");
    Draft draft = Draft.read(in);
    require(!draft.key().isEmpty(), "no key");
    String claimant = Draft.readString(in, Draft.MAX_NAME_BYTES);
    return new Content(kind, timeUs, draft, claimant, claimant.isEmpty() ? 0 : in.id());
  }
}
