package harrow.protocol.ordering;

import static harrow.protocol.keytree.Witness.TAG_BYTES;

import harrow.protocol.frame.Entry;
import harrow.protocol.keytree.Witness;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Ties each entry of a tail to its position (V16). A flush passes through members of the next view,
 * and a seal alone would let them reorder the entries, or put junk or a marker in the place of one.
 */
public final class Tails {
  private static final String KIND = "entry";

  private Tails() {}

  /** Appends a tag to each entry's bytes. */
  public static List<Entry> tag(Witness witness, long first, List<Entry> entries) {
    List<Entry> tagged = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      byte[] tag = witness.tag(KIND, header(first + tagged.size(), entry), entry.sealed());
      byte[] both = new Writer(entry.weight()).raw(entry.sealed()).raw(tag).toBytes();
      tagged.add(entry.with(both));
    }
    return tagged;
  }

  /** Takes the tags off again. Throws if one is false. */
  public static List<Entry> check(Witness witness, long first, List<Entry> tagged) {
    List<Entry> entries = new ArrayList<>(tagged.size());
    for (Entry entry : tagged) {
      int length = Math.max(0, entry.sealed().length - TAG_BYTES);
      byte[] sealed = Arrays.copyOf(entry.sealed(), length);
      byte[] tag = Arrays.copyOfRange(entry.sealed(), length, entry.sealed().length);
      MalformedException.require(
          witness.isTrue(tag, KIND, header(first + entries.size(), entry), sealed),
          "a tail that no member of its view has served");
      entries.add(entry.with(sealed));
    }
    return entries;
  }

  private static byte[] header(long position, Entry entry) {
    return new Writer(24).id(position).id(entry.lane()).id(entry.counter()).toBytes();
  }
}
