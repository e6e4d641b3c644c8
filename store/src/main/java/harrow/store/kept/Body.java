package harrow.store.kept;

import static harrow.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks to have kept.
 *
 * @param key empty unless it is to replace its author's last message with that key
 * @param token the hash of the token that it was sent under (H14), or 0
 */
public record Body(Payload payload, int keepS, String key, @Nullable Attachment file, long token) {
  /** A year and a day. */
  public static final int MAX_KEEP_S = 366 * 24 * 3600;

  public static final int MAX_KEY_BYTES = 256;

  private static final int TEXT = 1;
  private static final int KEY = 2;
  private static final int FILE = 4;
  private static final int TOKEN = 8;

  public Body(Payload payload, int keepS, String key, @Nullable Attachment file) {
    this(payload, keepS, key, file, 0);
  }

  public boolean hasToken() {
    return token != 0;
  }

  void write(Writer out) {
    int form = (payload.text() ? TEXT : 0) | (key.isEmpty() ? 0 : KEY) | (file == null ? 0 : FILE);
    out.number(form | (hasToken() ? TOKEN : 0));
    out.blob(payload.bytes()).number(keepS);
    if (!key.isEmpty()) {
      out.text(key);
    }
    if (file != null) {
      file.write(out);
    }
    if (hasToken()) {
      out.id(token);
    }
  }

  static Body read(Reader in) {
    int form = in.upTo(TEXT | KEY | FILE | TOKEN);
    Body body =
        new Body(
            new Payload(in.raw(in.upTo(Payload.MAX_BYTES)), (form & TEXT) != 0),
            in.upTo(2 * MAX_KEEP_S),
            (form & KEY) == 0 ? "" : new String(in.raw(in.upTo(MAX_KEY_BYTES)), UTF_8),
            (form & FILE) == 0 ? null : Attachment.read(in),
            (form & TOKEN) == 0 ? 0 : in.id());
    // Bytes that are not UTF-8 grow when they are decoded, and must still be read back.
    require(body.key.getBytes(UTF_8).length <= MAX_KEY_BYTES, "key too long");
    require(
        body.file == null || body.file.name().getBytes(UTF_8).length <= Attachment.MAX_NAME_BYTES,
        "name too long");
    return body;
  }
}
