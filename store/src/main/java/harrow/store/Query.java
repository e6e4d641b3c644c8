package harrow.store;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/** What an ask says about one range (X6). */
sealed interface Query {
  /** A range with more records than this is split, since its items would cost more than that. */
  int MAX_ITEMS = 16;

  int MAX_IN_ASK = 128;

  /**
   * A query has a range, a few bytes more, and at most one item over the limit, of 24 bytes each.
   */
  int MAX_ASK_BYTES = MAX_IN_ASK * 24 * (MAX_ITEMS + 2);

  /** It stands where the flag does that tells the other two kinds apart. */
  int FOLLOW = 2;

  Range range();

  /** Asks which parts of the range differ from these fingerprints. */
  record Compare(Range range, List<Long> fingerprints) implements Query {}

  /** Asks for every record of the range that none of these covers. */
  record Fetch(Range range, List<Item> held) implements Query {}

  /**
   * Asks for the feeds of the range, and for their messages beyond these (H4).
   *
   * @param lists some lists of recipients that the asker has, by the low halves of their ids
   * @param reached how far the asker has delivered its view
   * @param takesVoid false from a build that would refuse the header of a revoked author
   * @param addenda the fingerprints of those that the asker has for these feeds
   */
  record Follow(
      Range range,
      List<Holding> held,
      List<Long> lists,
      RecentlyLive.Place reached,
      boolean takesVoid,
      List<Long> addenda)
      implements Query {
    /** So many take about half a packet, and save the round trip of a comparison. */
    static final int MAX_FEEDS = 32;

    static final int MAX_LISTS = 16;
  }

  default byte[] encode() {
    Writer out = new Writer(160);
    range().write(out);
    return switch (this) {
      case Compare compare ->
          out.flag(true).list(compare.fingerprints, (each, to) -> to.id(each)).toBytes();
      case Fetch fetch -> out.flag(false).list(fetch.held, Item::write).toBytes();
      case Follow follow ->
          out.u8(FOLLOW)
              .list(follow.held, Holding::write)
              .list(follow.lists, (each, to) -> to.id(each))
              .number(follow.reached.view())
              .number(follow.reached.seq())
              .flag(follow.takesVoid)
              .list(follow.addenda, (each, to) -> to.id(each))
              .toBytes();
    };
  }

  static Query read(Reader in) {
    Range range = Range.read(in);
    if (in.skips(FOLLOW)) {
      return new Follow(
          range,
          in.list(Follow.MAX_FEEDS, Holding::read),
          in.list(Follow.MAX_LISTS, Reader::id),
          new RecentlyLive.Place(in.number(), in.number()),
          in.skips(1),
          in.remaining() > 0 ? in.list(Follow.MAX_FEEDS, Reader::id) : List.of());
    }
    if (!in.flag()) {
      return new Fetch(range, in.list(MAX_ITEMS + 1, Item::read));
    }
    List<Long> fingerprints = in.list(Range.MAX_PARTS, Reader::id);
    require(fingerprints.size() == range.split().size(), "not one fingerprint for each part");
    return new Compare(range, fingerprints);
  }
}
