package harrow.store.kept;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages in its author's other feeds that a message names (H1). Within a feed the numbers say
 * as much.
 *
 * @param previous its author's last message, if that is in another feed. A keyed message names the
 *     last of the latest other feed that it leaves a message in, however many have come since.
 * @param replaces for each of the last feeds in which its key was used, the last message with it
 * @param lastUs the time of the last message of its author that its disk knew of, if that is not
 *     {@link Post#previousUs}, which leaves out what no reader should wait for
 */
public record Lineage(@Nullable Ref previous, List<Ref> replaces, @Nullable Long lastUs) {
  /** Each takes some ten bytes of every keyed message. Tombstones stand for any more. */
  public static final int MAX_REPLACED = 4;

  private static final int PREVIOUS = 1;
  private static final int LAST = 2;

  /** A message of the same author. */
  public record Ref(long nonce, long seq) {
    public MessageId of(String author) {
      return new MessageId(author, nonce, seq);
    }

    public void write(Writer out) {
      out.id(nonce).number(seq);
    }

    public static Ref read(Reader in) {
      return new Ref(in.id(), in.upTo(Spans.MAX_SEQ));
    }
  }

  void write(Writer out) {
    out.number((previous == null ? 0 : PREVIOUS) | (lastUs == null ? 0 : LAST));
    if (previous != null) {
      previous.write(out);
    }
    out.list(replaces, Ref::write);
    if (lastUs != null) {
      out.id(lastUs);
    }
  }

  static Lineage read(Reader in) {
    int form = in.upTo(PREVIOUS | LAST);
    return new Lineage(
        (form & PREVIOUS) != 0 ? Ref.read(in) : null,
        in.list(MAX_REPLACED, Ref::read),
        (form & LAST) != 0 ? in.id() : null);
  }
}
