package harrow.store;

import static harrow.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;

/**
 * What a client wants a key to hold, before the node has stamped it.
 *
 * @param lifetimeS the age at which it expires, or {@link #FOR_EVER}
 */
public record Draft(String key, Payload payload, boolean clear, long lifetimeS) {
  public static final long FOR_EVER = -1;

  /** The longest expiry of MQTT, some 136 years. */
  public static final long MAX_LIFETIME_S = 0xffff_ffffL;

  public static final int MAX_KEY_BYTES = 4096;
  public static final int MAX_NAME_BYTES = 256;

  /** For key, claim and payload. A live message then has room for any credential too. */
  public static final int MAX_BYTES = 64_400;

  private static final int TEXT = 1;
  private static final int CLEAR = 2;
  private static final int PRESUMED = 4;

  static Draft clearing(String key) {
    return new Draft(key, new Payload(new byte[0], true), true, FOR_EVER);
  }

  public boolean expires() {
    return lifetimeS != FOR_EVER;
  }

  Draft withBytes(byte[] bytes) {
    return with(bytes, payload.presumed());
  }

  Draft asPresumed() {
    return with(payload.bytes(), true);
  }

  private Draft with(byte[] bytes, boolean presumed) {
    return new Draft(key, new Payload(bytes, payload.text(), false, presumed), clear, lifetimeS);
  }

  void write(Writer out) {
    int form = (payload.text() ? TEXT : 0) | (payload.presumed() ? PRESUMED : 0);
    out.text(key).number(form | (clear ? CLEAR : 0));
    out.number(lifetimeS + 1).blob(payload.bytes());
  }

  static Draft read(Reader in) {
    String key = readString(in, MAX_KEY_BYTES);
    int bits = in.upTo(TEXT | CLEAR | PRESUMED);
    long lifetimeS = in.number() - 1;
    require(lifetimeS <= MAX_LIFETIME_S, "lifetime too long");
    Payload payload =
        new Payload(in.raw(in.upTo(MAX_BYTES)), (bits & TEXT) != 0, false, (bits & PRESUMED) != 0);
    return new Draft(key, payload, (bits & CLEAR) != 0, lifetimeS);
  }

  static String readString(Reader in, int maxBytes) {
    byte[] bytes = in.raw(in.upTo(maxBytes));
    String text = new String(bytes, UTF_8);
    require(Arrays.equals(text.getBytes(UTF_8), bytes), "not UTF-8");
    return text;
  }
}
