package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.crypto.Credential;
import harrow.protocol.api.Neighbour;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers an ask's queries in order, as far as one reply goes (X6). It keeps nothing afterwards.
 */
final class Reply {
  /** The parts of a reply. An author's credential comes once, before the first of its records. */
  static final int AUTHOR = 0;

  static final int RECORD = 1;

  /**
   * Ends a query's answer, with a bit for each part of a compared range that is worth asking for.
   * After a window of a feed, it has {@link #LAST_WINDOW} if no further one is.
   */
  static final int DONE = 2;

  static final int LAST_WINDOW = 1;

  /**
   * A list of recipients comes before the first header that needs it, and a header before its feed.
   */
  static final int RECIPIENTS = 3;

  static final int HEADER = 4;

  /** Names the feed of the messages that follow. */
  static final int FEED = 5;

  static final int POST = 6;

  /** A message that is written as its difference from the one before it in a run. */
  static final int NEXT_POST = 7;

  /** It follows {@link #FEED}, with {@link Feed#mayFollowLost}. */
  static final int CAVEATS = 8;

  /** Tells a device outside the view that this reply may lack earlier messages of an author. */
  static final int UNSETTLED = 9;

  /** It follows {@link #FEED}, with {@link Feed#gone}. */
  static final int GONE = 10;

  /** Says by how much the messages and values after it may be older than their ages say (X3). */
  static final int SLACK = 11;

  /** A {@link harrow.store.kept.Proof} of the last message, which ends its run. */
  static final int PROOF = 12;

  /** A {@link #RECORD} that the asker may take only beneath what has replaced it (X16). */
  static final int REPLACED = 13;

  /** What follows is to be taken once the asker has delivered that place of its view. */
  static final int AWAIT = 14;

  /** The current feed has been answered up to that number, and the next ask goes on from there. */
  static final int PAGE_END = 15;

  /** Gives a device outside the view the number of the state that follows ({@link Vouching}). */
  static final int STATE = 20;

  /** All its kept messages of that state have been given, and no earlier ones are awaited. */
  static final int VOUCHED = 21;

  /** A kept message's time left is rounded up to this. */
  static final long LIFE_STEP_US = 100 * MS;

  private static final int SPARE_STEPS = 2;

  /** The last record may run over. */
  private static final int MAX_BYTES = 128 << 10;

  /**
   * A link is idle for a round trip after each reply, so a slow one gets all that fits in the
   * pieces of one message, with room for the longest run of kept messages to end.
   */
  private static final int MAX_SLOW_BYTES = 240 << 10;

  private final Records records;
  private final Kept kept;
  private final String asker;
  private final int maxBytes;
  private final Disclosure disclosure;

  /** Such a one gets no records but tombstones, and nothing live (H10). */
  final boolean isForOutsider;

  private final Writer message = new Writer(256);
  private final Map<Credential, Integer> authors = new HashMap<>();
  private long lastPosition = -1;
  private boolean full;

  /** The last that was said, in steps, where 0 means that there is no bound. */
  private long slackSteps;

  private @Nullable FeedReply feeds;

  private Reply(Records records, Kept kept, Neighbour asker) {
    this.records = records;
    this.kept = kept;
    this.asker = asker.name();
    disclosure = new Disclosure(records, kept.belonging(), asker.name());
    isForOutsider = kept.outsiders.includes(asker);
    maxBytes = asker.way() == Neighbour.Way.SLOW ? MAX_SLOW_BYTES : MAX_BYTES;
  }

  static byte[] to(
      List<Query> queries, Records records, Kept kept, Neighbour asker, boolean mayHaveValues) {
    Reply reply = new Reply(records, kept, asker);
    boolean givesValues = !reply.isForOutsider && mayHaveValues;
    for (Query query : queries) {
      int differing = givesValues || !holdsValues(query.range()) ? reply.answer(query) : 0;
      if (reply.full) {
        break;
      }
      reply.part(new Writer(4).u8(DONE).number(differing));
    }
    return reply.message.toBytes();
  }

  /** Returns the parts that differ. A damaged store gives what it can, and its offer says so. */
  private int answer(Query query) {
    try {
      switch (query) {
        case Query.Compare compare -> {
          return compare(compare);
        }
        case Query.Follow follow -> {
          return follow(follow);
        }
        case Query.Fetch(Range range, List<Item> held) ->
            records.shelf.scan(
                range, item -> held.stream().noneMatch(theirs -> theirs.covers(item)), this::add);
      }
    } catch (StorageFailure e) {
      if (!records.isDamaged()) {
        throw e;
      }
    }
    return 0;
  }

  private static boolean holdsValues(Range range) {
    return !Feeds.covers(range) && range.to() > RecordKind.CLAIM.range().to();
  }

  private int compare(Query.Compare query) {
    List<Range> parts = query.range().split();
    int differing = 0;
    for (int i = 0; i < parts.size(); i++) {
      long ours = kept.fingerprint(parts.get(i), asker);
      differing |= ours != 0 && ours != query.fingerprints().get(i) ? 1 << i : 0;
    }
    return differing;
  }

  private boolean add(Item item, Held held) {
    // The asker goes on after the last position that it got, so a reply never ends within one.
    full = message.size() >= maxBytes && item.position() != lastPosition;
    if (full
        || records.successors.isVoid(held.author())
        || (isForOutsider && !Keys.isTombstone(held.record().content()))) {
      return !full;
    }
    lastPosition = item.position();
    int author = indexOf(held.author());
    if (held.dueUs() != NEVER) {
      // Its age is rounded down.
      noteFreshness(held.dueUs() - records.nowUs() + MS, held.freshUs(records.nowUs()));
    }
    part(
        new Writer(256)
            .u8(disclosure.isGuarded(held) ? REPLACED : RECORD)
            .number(author)
            .number(held.ageMs(records.nowUs()))
            .raw(disclosure.of(held).encode()));
    return true;
  }

  private int follow(Query.Follow query) {
    boolean isNumbered = isForOutsider && Feeds.MESSAGES.contains(query.range().from());
    if (isNumbered && feeds == null) {
      part(new Writer(8).u8(STATE).number(kept.outsiders.stateToGive()));
    }
    full = !feeds(query).answer(query);
    if (isNumbered
        && !full
        && query.range().equals(Feeds.MESSAGES)
        && kept.outsiders.vouching.isSettled()) {
      part(new Writer(1).u8(VOUCHED));
    }
    return query.held().size() == 1 && query.held().getFirst().needsNoMoreOf(kept.posts().feeds)
        ? LAST_WINDOW
        : 0;
  }

  private FeedReply feeds(Query.Follow query) {
    if (feeds == null) {
      RecentlyLive recent = isForOutsider ? new RecentlyLive() : kept.live().recent;
      feeds =
          new FeedReply(
              this,
              kept.posts(),
              asker,
              recent.after(query.reached()),
              recent.awaitedBy(query.reached()));
    }
    return feeds;
  }

  /** Gives the author's credential unless this reply has, and returns its place among them. */
  int indexOf(Credential author) {
    if (!authors.containsKey(author)) {
      if (records.successors.of(author) instanceof Credential successor) {
        var _ = indexOf(successor);
      }
      authors.put(author, authors.size());
      part(new Writer(256).u8(AUTHOR).raw(author.encode()));
    }
    return authors.getOrDefault(author, 0);
  }

  /** Precedes what has so long left at most, and is surely fresh for so long. */
  void noteFreshness(long leftUs, long freshUs) {
    long steps = freshUs <= 0 ? 0 : Math.ceilDiv(leftUs - freshUs, LIFE_STEP_US) + 1;
    // A bound that is a little too wide serves many, so it is seldom said.
    if (steps > slackSteps || slackSteps > 2 * steps + (steps == 0 ? 0 : SPARE_STEPS)) {
      slackSteps = steps == 0 ? 0 : steps + SPARE_STEPS;
      part(new Writer(8).u8(SLACK).number(slackSteps));
    }
  }

  boolean isFull() {
    return message.size() >= maxBytes;
  }

  void part(Writer part) {
    Reassembly.writePart(part.toBytes(), message);
  }
}
