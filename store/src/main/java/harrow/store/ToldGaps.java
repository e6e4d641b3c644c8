package harrow.store;

import harrow.crypto.Hash;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Spans;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the gaps that consumers were told in this run stand for (H12). A gap's name is a hash of
 * that, so one that is not here can be found again, unless more has been lost since.
 */
final class ToldGaps {
  /** In parts and their ranges. Overflow forgets the gap that was told longest ago. */
  private static final int MAX_WEIGHT = 16 << 10;

  /** A {@link Loss} as it was told: some numbers of a feed, or else an arrival. */
  record Part(Had.FeedName feed, long arrival, Spans numbers) {
    /** The name of a gap that has this part after those of the gap with that name. */
    long after(long name) {
      Writer out = new Writer(64).id(name).text(feed.author()).id(feed.nonce()).number(arrival);
      numbers.write(out);
      return new Reader(Hash.of("harrow gap", out.toBytes())).id() | 1;
    }
  }

  private final SequencedMap<Long, List<Part>> byName = new LinkedHashMap<>();
  private long weight;

  /** Returns the name of a gap with those parts. */
  long add(List<Part> parts) {
    long name = 0;
    for (Part part : parts) {
      name = part.after(name);
    }
    weight += byName.putLast(name, parts) == null ? weightOf(parts) : 0;
    while (weight > MAX_WEIGHT) {
      weight -= weightOf(byName.pollFirstEntry().getValue());
    }
    return name;
  }

  @Nullable List<Part> find(long name) {
    return byName.get(name);
  }

  private static long weightOf(List<Part> parts) {
    return parts.stream().mapToLong(part -> 1 + part.numbers.ranges()).sum();
  }
}
