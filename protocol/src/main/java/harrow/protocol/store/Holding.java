package harrow.protocol.store;

import harrow.protocol.kept.Digest;
import harrow.protocol.kept.Spans;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** What an asker has had of one feed (H4). */
record Holding(Digest feed, Spans had, long expiredSeq, boolean dormant) {
  static Holding of(Feed feed, long nowUs) {
    return new Holding(
        feed.id, feed.had.highest(Spans.MAX_SPANS), feed.expiredSeq, feed.isDormant(nowUs));
  }

  void write(Writer out) {
    feed.write(out);
    had.write(out);
    out.number(expiredSeq).flag(dormant);
  }

  static Holding read(Reader in) {
    return new Holding(Digest.read(in), Spans.read(in), in.upTo(Spans.MAX_SEQ), in.flag());
  }
}
