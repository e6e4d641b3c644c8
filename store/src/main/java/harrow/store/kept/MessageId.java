package harrow.store.kept;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A kept message's lasting name: its author, its feed's nonce and its number there. */
public record MessageId(String author, long nonce, long seq) {
  private static final Pattern FORM = Pattern.compile("(.{1,64})\\.([0-9a-f]{16})\\.([0-9]{1,10})");

  /** Undoes {@link #text}, or throws {@link IllegalArgumentException}. */
  public static MessageId parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("that is not the id of a kept message");
    }
    return new MessageId(
        parts.group(1),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        Long.parseLong(parts.group(3)));
  }

  public String text() {
    return author + "." + HexFormat.of().toHexDigits(nonce) + "." + seq;
  }
}
