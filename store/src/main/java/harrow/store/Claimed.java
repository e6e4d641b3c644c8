package harrow.store;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Payload;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * A live message that also names its client's new claims (X9). So whoever has heard a later
 * connection knows of it, however far behind the exchange or the disk is.
 */
public record Claimed(List<Name> names, Payload payload) {
  /** That name was claimed at that time. */
  public record Name(String name, long claimedUs) {
    /** The most that it takes in a message. */
    public int bytes() {
      return 2 + 3 * name.length() + Long.BYTES;
    }
  }

  /** A value's record begins with its age and its credential, which is never empty. */
  private static final byte[] MARK = {1, 0};

  private static final int TEXT = 1;
  private static final int STORED = 2;
  private static final int PRESUMED = 4;

  /** How many bytes of names fit beside that payload. */
  public static int roomBeside(Payload payload) {
    return Payload.MAX_STORED_BYTES - payload.bytes().length - MARK.length - Integer.BYTES;
  }

  public static boolean isIn(Payload payload) {
    byte[] bytes = payload.bytes();
    return payload.stored() && bytes.length > 2 && bytes[0] == MARK[0] && bytes[1] == MARK[1];
  }

  /** Throws {@link MalformedException}. */
  public static Claimed of(Payload wrapped) {
    Reader in = new Reader(wrapped.bytes(), MARK.length, wrapped.bytes().length - MARK.length);
    int bits = in.upTo(TEXT | STORED | PRESUMED);
    List<Name> names = new ArrayList<>();
    for (int left = in.upTo(Payload.MAX_STORED_BYTES); left > 0; left--) {
      names.add(new Name(Draft.readString(in, Draft.MAX_NAME_BYTES), in.id()));
    }
    Payload payload =
        new Payload(
            in.raw(in.remaining()),
            (bits & TEXT) != 0,
            (bits & STORED) != 0,
            (bits & PRESUMED) != 0);
    require(payload.bytes().length <= payload.maxBytes(), "too long");
    return new Claimed(names, payload);
  }

  public Payload toPayload() {
    int bits = (payload.text() ? TEXT : 0) | (payload.stored() ? STORED : 0);
    Writer out = new Writer(64 + payload.bytes().length).raw(MARK);
    out.number(bits | (payload.presumed() ? PRESUMED : 0)).number(names.size());
    names.forEach(each -> out.text(each.name).id(each.claimedUs));
    return new Payload(out.raw(payload.bytes()).toBytes(), false, true);
  }
}
