package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.bulk.Piece;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what one neighbour holds and this node lacks, by range-based set reconciliation (X6). One
 * ask is open at a time, and whatever its reply leaves unanswered is asked again.
 */
final class Pull {
  /** What a reply brings is passed on at its end, or this often while it lasts. */
  private static final long PASS_ON_US = SECOND;

  /** On a full link one reply could take an hour, for which the other files would wait. */
  private static final long FILE_TURN_US = 30 * SECOND;

  /** Asks take the lowest ranges first, so that honest replies leave no more than this open. */
  private static final int MAX_RANGES = 16 * Range.MAX_PARTS * Query.MAX_IN_ASK;

  private final Records records;
  private final Kept kept;
  private final String neighbour;

  /** The ranges that have yet to be asked about, by their starts. No two overlap. */
  private final NavigableMap<Long, Range> pending = new TreeMap<>();

  /** The open ask's queries that have not been answered in full. */
  private final NavigableMap<Long, Query> asked = new TreeMap<>();

  /** By its position, where the next window begins of a feed that takes several asks. */
  private final Map<Long, Long> windows = new HashMap<>();

  /** The positions of files that fill whole replies. They take turns, after all else (H8). */
  private final SequencedSet<Long> turns = new LinkedHashSet<>();

  /** Whether records have filled the last reply, so that the next is for any kept messages. */
  private boolean owesMessagesATurn;

  private final List<Credential> authors = new ArrayList<>();
  private Reassembly reply = new Reassembly();

  /** The parts that have come, and wait until this node has delivered that place (H4). */
  private final Queue<byte[]> parts = new ArrayDeque<>();

  private RecentlyLive.Place awaited = RecentlyLive.Place.NONE;
  private final Slack slack = new Slack();
  private FeedIntake intake;
  private long serial;
  private long askedUs;
  private long resumeAt;
  private boolean progressed;
  private boolean isTakingTurn;

  /** Whether a reply has said {@link Reply#UNSETTLED} since its owner last reset this. */
  boolean wasUnsettled;

  /** For an outsider: the member's latest state that a reply was from ({@link Vouching}). */
  long state;

  /** The latest of them for which a reply has vouched. */
  long vouched;

  /** When a reply last brought something new. */
  long gainedUs;

  /** When the other neighbours are told of what is new, unless the reply ends sooner. */
  private long passOnUs = NEVER;

  /** When it was last given work while it had none, and when it last had all. */
  private long beganUs;

  private long endedUs;
  private final Patience patience = new Patience();

  /** When the open ask is given up, or else when the next may be made. */
  private long dueUs;

  Pull(Records records, Kept kept, String neighbour) {
    this.records = records;
    this.kept = kept;
    this.neighbour = neighbour;
    intake = new FeedIntake(kept, slack);
  }

  /** Adds a range in which an offer differs. */
  void begin(Range range) {
    beganUs = isDone() ? records.nowUs() : beganUs;
    add(range);
  }

  /** It waits for the other only once, or one that keeps beginning anew would always come first. */
  boolean yieldsTo(Pull other) {
    return other.endedUs <= beganUs;
  }

  private void add(Range range) {
    if (records.refusesValues && RecordKind.VALUE.range().contains(range.from())) {
      return;
    }
    long from = range.from();
    for (long turn : new TreeSet<>(turns).subSet(from, range.to())) {
      addPart(from, turn);
      from = turn + 1;
    }
    addPart(from, range.to());
  }

  private void addPart(long from, long to) {
    if (from < to) {
      pending.put(from, new Range(from, to));
    }
  }

  boolean isDone() {
    return isBetweenTurns() && turns.isEmpty();
  }

  /** Whether nothing is left but long files, none of which is being asked for. */
  boolean isBetweenTurns() {
    return pending.isEmpty() && asked.isEmpty();
  }

  /** Whether new kept messages would have to wait for a long fetch of records. */
  boolean keepsMessagesWaiting() {
    return owesMessagesATurn && !isAsking() && !lacksPartOf(Feeds.MESSAGES);
  }

  /** Whether any of that range has yet to be fetched. */
  boolean lacksPartOf(Range range) {
    return !pending.subMap(range.from(), range.to()).isEmpty()
        || !asked.subMap(range.from(), range.to()).isEmpty();
  }

  /** Whether the last ask came to nothing. */
  boolean hasFailed() {
    return patience.hasFailed();
  }

  boolean isAsking() {
    return !asked.isEmpty();
  }

  /**
   * Whether the open ask should bring records of that range. One that follows a failure may not.
   */
  boolean isFetching(Range range) {
    // One long file must not keep a whole range from being asked of another neighbour.
    if (hasFailed() || (isTakingTurn && range.to() - range.from() > 1)) {
      return false;
    }
    Long first = asked.floorKey(range.from());
    return asked.subMap(first == null ? range.from() : first, range.to()).values().stream()
        .anyMatch(query -> !(query instanceof Query.Compare) && query.range().to() > range.from());
  }

  /** Takes what has waited for a delivery, and gives up an ask whose reply has stood still. */
  void advance() {
    if (!parts.isEmpty()) {
      try {
        takeParts();
      } catch (MalformedException _) {
        // The ask has failed, and will be made again.
      }
    }
    if (isAsking() && records.nowUs() >= dueUs) {
      fail();
    }
  }

  private void fail() {
    patience.onFailure();
    endAsk();
  }

  boolean mayAsk() {
    return !isAsking() && !isDone() && records.nowUs() >= dueUs;
  }

  long dueUs() {
    long askUs = isAsking() || (!isDone() && dueUs > records.nowUs()) ? dueUs : NEVER;
    return Math.min(askUs, passOnUs);
  }

  /**
   * Opens the next ask, unless all that it would fetch is on its way from other neighbours. Those
   * ranges wait, so that no record comes twice.
   */
  byte @Nullable [] ask(long itsSerial, Predicate<Range> isOnItsWay) {
    Writer message = new Writer(256);
    for (Range range : next(isOnItsWay)) {
      if (!isOnItsWay.test(range)) {
        Query query = queryFor(range);
        byte[] encoded = query.encode();
        if (message.size() + encoded.length > Query.MAX_ASK_BYTES - Integer.BYTES) {
          break;
        }
        pending.remove(range.from());
        asked.put(range.from(), query);
        if (query.range().to() < range.to()) {
          add(new Range(query.range().to(), range.to()));
        }
        Reassembly.writePart(encoded, message);
      }
    }
    if (asked.isEmpty()) {
      return null;
    }
    serial = itsSerial;
    askedUs = records.nowUs();
    slack.onAsk(records.nowUs());
    progressed = false;
    dueUs = patience.onAsk(records.nowUs(), lacksPartOf(Feeds.FILES));
    return message.toBytes();
  }

  private List<Range> next(Predicate<Range> isOnItsWay) {
    long from =
        owesMessagesATurn && lacksPartOf(Feeds.MESSAGES) && !isOnItsWay.test(Feeds.MESSAGES)
            ? Feeds.MESSAGES.from()
            : 0;
    List<Range> first = pending.tailMap(from).values().stream().limit(Query.MAX_IN_ASK).toList();
    isTakingTurn = !turns.isEmpty() && first.stream().allMatch(isOnItsWay);
    if (!isTakingTurn) {
      return first;
    }
    List<Range> turn =
        turns.stream()
            .map(at -> new Range(at, at + 1))
            .filter(isOnItsWay.negate())
            .limit(1)
            .toList();
    turn.forEach(range -> turns.remove(range.from()));
    return turn;
  }

  private Query queryFor(Range range) {
    if (Feeds.covers(range)) {
      boolean isFirst = asked.values().stream().noneMatch(Query.Follow.class::isInstance);
      Feeds feeds = kept.posts().feeds;
      Range first =
          windows.containsKey(range.from())
              ? new Range(range.from(), range.from() + 1)
              : feeds.firstToAsk(range);
      long fromSeq = windows.getOrDefault(range.from(), 1L);
      return feeds.queryFor(first, fromSeq, isFirst, kept.live().recent.last())
              instanceof Query listing
          ? listing
          : comparison(first);
    }
    List<Item> held = records.shelf.items(range, Query.MAX_ITEMS + 1);
    return held.size() <= Query.MAX_ITEMS || range.to() - range.from() == 1
        ? new Query.Fetch(range, held)
        : comparison(range);
  }

  private Query comparison(Range range) {
    return new Query.Compare(
        range, range.split().stream().map(part -> kept.fingerprint(part, neighbour)).toList());
  }

  /** Throws {@link MalformedException}, and then the ask is made again when its patience ends. */
  void onReply(Piece piece) {
    if (!isAsking() || piece.serial() != serial) {
      return;
    }
    dueUs = patience.onPiece(records.nowUs());
    slack.onPiece(records.nowUs() - records.waitedUs());
    parts.addAll(reply.add(piece));
    takeParts();
  }

  private void takeParts() {
    long pieceUs = records.nowUs();
    try {
      while (!parts.isEmpty()) {
        if (!kept.live().recent.hasReached(awaited)) {
          return;
        }
        onPart(new Reader(parts.remove()));
      }
    } catch (MalformedException e) {
      fail();
      throw e;
    }
    if (reply.isComplete() && !progressed) {
      fail();
    } else if (reply.isComplete() || !isAsking() || isFileTurnOver(pieceUs)) {
      endAsk();
      endedUs = isDone() ? records.nowUs() : endedUs;
      patience.onSuccess();
      dueUs = 0;
    }
  }

  /** It ends just after a part has been taken, so that next to nothing is wasted. */
  private boolean isFileTurnOver(long pieceUs) {
    return Feeds.FILES.contains(resumeAt)
        && gainedUs >= pieceUs
        && pieceUs >= askedUs + FILE_TURN_US;
  }

  private void onPart(Reader in) {
    require(isAsking(), "more answers than queries");
    Query query = asked.firstEntry().getValue();
    switch (in.u8()) {
      case Reply.AUTHOR -> {
        authors.add(records.authors.check(in.raw(in.remaining())));
        records.successors.learn(authors.getLast());
      }
      case Reply.RECORD -> onRecord(query, in, false);
      case Reply.REPLACED -> onRecord(query, in, true);
      case Reply.RECIPIENTS -> intake.onRecipients(in);
      case Reply.HEADER ->
          note(intake.onHeader(asFollow(query), authors.get(in.upTo(authors.size() - 1)), in));
      case Reply.FEED -> note(intake.onFeed(asFollow(query), in));
      case Reply.POST -> note(intake.onPost(asFollow(query), in, false));
      case Reply.NEXT_POST -> note(intake.onPost(asFollow(query), in, true));
      case Reply.CAVEATS -> intake.onCaveats(in);
      case Reply.PROOF -> note(intake.onProof(asFollow(query), in));
      case Reply.GONE -> note(intake.onGone(in));
      case Reply.AWAIT -> awaited = new RecentlyLive.Place(in.number(), in.number());
      case Reply.PAGE_END -> note(intake.onPageEnd(asFollow(query), in));
      case Reply.SLACK -> slack.read(in);
      case Reply.UNSETTLED -> wasUnsettled = true;
      case Reply.STATE -> state = in.number();
      case Reply.VOUCHED -> vouched = state;
      case Reply.DONE -> onDone(query, in.number());
      // A later build may add parts.
      default -> {}
    }
  }

  private static Query.Follow asFollow(Query query) {
    require(query instanceof Query.Follow, "not asked for");
    return (Query.Follow) query;
  }

  private void note(FeedIntake.Effect effect) {
    long position = intake.position() + (effect == FeedIntake.Effect.REFUSAL ? 1 : 0);
    progressed |=
        position > resumeAt
            || effect == FeedIntake.Effect.PROGRESS
            || effect == FeedIntake.Effect.GAIN;
    noteGain(effect == FeedIntake.Effect.GAIN);
    resumeAt = Math.max(resumeAt, position);
  }

  private void onRecord(Query query, Reader in, boolean isReplaced) {
    Credential author = authors.get(in.upTo(authors.size() - 1));
    long ageUs = LiveRecord.readAgeMs(in) * MS;
    long bornUs = records.nowUs() - records.waitedUs() - slack.queuedUs() - ageUs;
    SignedRecord record = SignedRecord.read(in);
    long position = records.slotOf(new Held(record, author, bornUs)).position();
    require(query instanceof Query.Fetch && query.range().contains(position), "not asked for");
    progressed |= position >= resumeAt;
    resumeAt = Math.max(resumeAt, position + 1);
    if (author.grants(records.group)
        && !records.successors.isVoid(author)
        && record.isSignedBy(author, records.group)) {
      long freshUntilUs =
          record.draft().expires()
              ? slack.freshUntilUs(record.draft().lifetimeS() * SECOND - ageUs)
              : Freshness.UNKNOWN;
      Held held = new Held(record, author, bornUs, freshUntilUs);
      noteGain((!isReplaced || records.values.hasReplaced(held)) && records.merge(held));
      if (Keys.isTombstone(record.content())) {
        kept.posts().onFetchedTombstone(author, record.content());
        kept.posts().amendments.onFetched(record.content());
      }
    }
  }

  private void onDone(Query query, long differing) {
    require(pending.size() < MAX_RANGES, "too many ranges differ");
    asked.pollFirstEntry();
    progressed = true;
    resumeAt = 0;
    if (query instanceof Query.Follow follow
        && differing != Reply.LAST_WINDOW
        && follow.held().size() == 1
        && follow.held().getFirst().nextSeq() > 0) {
      windows.put(query.range().from(), follow.held().getFirst().nextSeq());
      add(query.range());
    }
    List<Range> parts = query instanceof Query.Compare ? query.range().split() : List.of();
    for (int i = 0; i < parts.size(); i++) {
      if (((differing >> i) & 1) != 0) {
        add(parts.get(i));
      }
    }
  }

  private void endAsk() {
    owesMessagesATurn = isAsking() && asked.firstKey() < Feeds.MESSAGES.from();
    if (isAsking()
        && Feeds.FILES.contains(resumeAt)
        && asked.firstEntry().getValue().range().contains(resumeAt)) {
      turns.add(resumeAt);
    }
    if (Feeds.MESSAGES.contains(resumeAt)
        && resumeAt == intake.position()
        && intake.answeredSeq() > 0) {
      windows.merge(resumeAt, intake.answeredSeq() + 1, Math::max);
    }
    for (Query query : asked.values()) {
      Range range = query.range();
      if (resumeAt < range.to()) {
        add(new Range(Math.max(range.from(), resumeAt), range.to()));
      }
    }
    asked.clear();
    windows.keySet().removeIf(at -> !pending.containsKey(at) && !turns.contains(at));
    authors.clear();
    intake = new FeedIntake(kept, slack);
    reply = new Reassembly();
    parts.clear();
    awaited = RecentlyLive.Place.NONE;
    resumeAt = 0;
  }

  /** Forgets all, because the neighbour has, or because what was fetched could not be saved. */
  void abandon() {
    endAsk();
    pending.clear();
    windows.clear();
    turns.clear();
    owesMessagesATurn = false;
    vouched = 0;
    dueUs = 0;
  }

  private void noteGain(boolean gained) {
    gainedUs = gained ? records.nowUs() : gainedUs;
    passOnUs = gained ? Math.min(passOnUs, records.nowUs() + PASS_ON_US) : passOnUs;
  }

  /** Whether the other neighbours should now be told of something new. It says so only once. */
  boolean takeGain() {
    boolean taken = passOnUs != NEVER && (!isAsking() || records.nowUs() >= passOnUs);
    passOnUs = taken ? NEVER : passOnUs;
    return taken;
  }
}
