package harrow.protocol.frame;

import harrow.protocol.api.Payload;
import harrow.protocol.keytree.Witness;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * One sealed message. Its sender's place in the view and its number among that sender's messages,
 * from 1, are also its nonce.
 */
public record Entry(int sender, long counter, byte[] sealed) {
  /** Room for a tag, a signature and a credential. */
  private static final int MAX_SEALED_BYTES = Payload.MAX_BYTES + 2048;

  /** Roughly what an entry costs in memory beyond its bytes. */
  private static final int OVERHEAD_BYTES = 48;

  public static final int MAX_WEIGHT = MAX_SEALED_BYTES + OVERHEAD_BYTES;

  private static final int MAX_IN_FRAME = 4096;

  /** Says nothing, and is there only to be acknowledged (O13). No sealed message is empty. */
  public static Entry marker(int sender, long counter) {
    return new Entry(sender, counter, new byte[0]);
  }

  public boolean isMarker() {
    return sealed.length == 0;
  }

  /** What it counts for against windows and bounds. */
  public int weight() {
    return sealed.length + OVERHEAD_BYTES;
  }

  public static int weightOf(List<Entry> entries) {
    int sum = 0;
    for (Entry entry : entries) {
      sum += entry.weight();
    }
    return sum;
  }

  void write(Writer out) {
    out.number(sender).number(counter).blob(sealed);
  }

  static List<Entry> readAll(Reader in) {
    return in.list(MAX_IN_FRAME, each -> read(each, MAX_SEALED_BYTES));
  }

  /** Those of a tail, which have a tag more (V16). */
  static List<Entry> readTagged(Reader in) {
    return in.list(MAX_IN_FRAME, each -> read(each, MAX_SEALED_BYTES + Witness.TAG_BYTES));
  }

  private static Entry read(Reader in, int maxBytes) {
    Entry entry = new Entry(in.upTo(Roster.MAX_MEMBERS), in.number(), in.blob());
    MalformedException.require(entry.sealed.length <= maxBytes, "message too long");
    return entry;
  }
}
