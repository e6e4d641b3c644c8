package harrow.store.kept;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in the order in which one node tells of a group's kept messages (H6).
 *
 * @param epoch names a run of the node, so that a restored disk is not taken for the one that gave
 *     it
 * @param gap names what a consumer's gap stands for, and is 0 in any other cursor
 */
public record Cursor(long epoch, long arrival, Skipped skipped, long gap) {
  /** The first and the last arrival of the damaged messages that the reader has had to skip. */
  public record Skipped(long first, long last) {
    public static final Skipped NONE = new Skipped(0, 0);

    public Skipped with(long arrival) {
      return new Skipped(last == 0 ? arrival : Math.min(first, arrival), Math.max(last, arrival));
    }

    public boolean contains(long arrival) {
      return first <= arrival && arrival <= last;
    }
  }

  /** It is before every message, on any disk. */
  public static final Cursor START = new Cursor(0, 0);

  /** What follows a plus sign is the Java library's. */
  private static final Pattern FORM =
      Pattern.compile(
          "([0-9a-f]{16})-([0-9]{1,18})(?:-([0-9]{1,18})-([0-9]{1,18}))?"
              + "(?:-g([0-9a-f]{16}))?(?:\\+.*)?");

  public Cursor(long epoch, long arrival) {
    this(epoch, arrival, Skipped.NONE, 0);
  }

  public Cursor ofGap(long name) {
    return new Cursor(epoch, arrival, skipped, name);
  }

  /** Undoes {@link #text}, or throws {@link IllegalArgumentException}. */
  public static Cursor parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("that is not a cursor");
    }
    return new Cursor(
        HexFormat.fromHexDigitsToLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        parts.group(3) == null
            ? Skipped.NONE
            : new Skipped(Long.parseLong(parts.group(3)), Long.parseLong(parts.group(4))),
        parts.group(5) == null ? 0 : HexFormat.fromHexDigitsToLong(parts.group(5)));
  }

  public String text() {
    String holes = skipped.last == 0 ? "" : "-" + skipped.first + "-" + skipped.last;
    String named = gap == 0 ? "" : "-g" + HexFormat.of().toHexDigits(gap);
    return HexFormat.of().toHexDigits(epoch) + "-" + arrival + holes + named;
  }

  /** It leaves out what was skipped, and the name of a gap. */
  public void write(Writer out) {
    out.id(epoch).number(arrival);
  }

  public static Cursor read(Reader in) {
    return new Cursor(in.id(), in.number());
  }
}
