package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Piece;
import harrow.protocol.bulk.Piece.Topic;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.Offer.Gathered;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The exchange with one neighbour: the offers in both directions, its asks, and our {@link Pull}.
 */
final class Partner {
  /** Changes are gathered for this long, so that a stream of them costs few comparisons. */
  private static final long NEAR_GAP_US = 50 * MS;

  private static final long QUICK_GAP_US = 250 * MS;
  private static final long SLOW_GAP_US = SECOND;

  private static final long LAST_REPEAT_US = 60 * SECOND;

  /** Each view brings offers, and one that still lacks files differs in all of them. */
  private static final long SAME_FILES_GAP_US = 30 * SECOND;

  /** A greater leap of the group's clock is passed on at once, before a split can hide it. */
  private static final long CLOCK_JUMP_US = SECOND;

  /**
   * All that one neighbour had offered at some time.
   *
   * @param state what a member must have vouched for, if this node is outside its view (H10)
   */
  record Ticket(Partner partner, long comparison, long state) {
    boolean isRedeemed() {
      return partner.isHung()
          || (partner.pulledUpTo >= comparison
              && (state == 0 || Math.max(partner.pull.vouched, partner.sources.view()) >= state));
    }
  }

  final Neighbour neighbour;
  final Pull pull;
  final Pull filePull;
  final SecondEcho.Edge second = new SecondEcho.Edge();

  /** The number of the view in which it became a neighbour. */
  final long metIn;

  /** The number of the first view whose echo it has yet to be offered. */
  long awaitsEchoOf;

  /** Whether the running pulls have brought something. */
  boolean hasGiven;

  /** See {@link Newcomers#isEarly}. */
  boolean isEarly;

  private final Kept kept;

  private final Replicas.Context context;
  private final Records records;
  private final long session;

  private @Nullable Offer sent;
  private Topic sentTopic = Topic.OFFER;
  private long sentSerial;
  private long sentLeadUs;
  private long nextOfferUs;
  private long nextRoundUs;
  private long repeatUs = NEVER;
  private long repeatGapUs;
  private boolean mayLackRecords;
  private boolean owesOffer;
  private boolean owesRound;

  /** Whether an offer has said that this node has the records beyond it. */
  private boolean hasEchoed;

  private @Nullable Offer heard;
  private long heardSerial;
  private long theirSession;
  private boolean owesComparison;
  private boolean owesFileComparison;
  private boolean owesMessageComparison;

  /** The fingerprint of its files that was last compared, and when the same may be again. */
  private long comparedFiles;

  private long sameFilesUs;

  /** Its neighbours, while it says that its disk hangs. */
  private List<String> hungAmong = List.of();

  private long hungUntilUs;
  private long slowUntilUs;

  /** The offer that the running pull began with. */
  private @Nullable Offer pulling;

  private SecondEcho.Round pullingRound = SecondEcho.Round.NONE;

  /** Counts the reasons to compare: each offer, and each time that this node has missed records. */
  private long comparisons;

  /** That count when the running pull began, and when the last that has ended did. */
  private long pullingUpTo;

  private long pulledUpTo;

  /** Until a pull has begun with this count and ended, nothing is known of what this node lacks. */
  private long leastComparison = 1;

  /** Whether the next pulls ask about everything, whatever the offer's fingerprints say. */
  private boolean owesRefetch;

  private boolean owesFileRefetch;

  private Gathered gathered = Gathered.NOTHING;
  private Echo.Sources sources = Echo.Sources.NONE;

  private final Responder responder = new Responder();
  private final Responder fileResponder = new Responder();

  Partner(Replicas.Context context, Records records, Kept kept, Neighbour neighbour, long metIn) {
    this.metIn = metIn;
    awaitsEchoOf = metIn;
    this.kept = kept;
    this.context = context;
    this.records = records;
    this.neighbour = neighbour;
    pull = new Pull(records, kept, neighbour.name());
    filePull = new Pull(records, kept, neighbour.name());
    session = context.serials().getAsLong();
  }

  /** How much this node has from that neighbour and all beyond it, as of a view that counts. */
  Gathered gathered(Echo echo) {
    if (isHung()) {
      return Gathered.RECORDS;
    }
    return gathered == Gathered.RECORDS && !echo.counts(sources) ? Gathered.CLOCKS : gathered;
  }

  /** Whose records this node has had through that neighbour. */
  Echo.Sources sources() {
    return sources;
  }

  /**
   * Whether all of some offer has come, or it has stopped answering. Later offers do not count,
   * since a busy neighbour makes the next before the last has been fetched.
   */
  boolean hasNoMoreToGive() {
    return pulledUpTo >= leastComparison
        || (pull.isDone() && !owesRefetch)
        || pull.hasFailed()
        || isHung();
  }

  Ticket ticket() {
    return new Ticket(
        this,
        Math.max(comparisons, leastComparison),
        kept.outsiders.includes(neighbour) ? Math.max(1, pull.state) : 0);
  }

  /** Whether it has given all that it holds itself. */
  boolean isSpent() {
    return !mayBringMessages() && !pull.wasUnsettled;
  }

  /** That of one kind in the last offer for which a pull has begun. */
  long pulledFingerprint(int kind) {
    return pulling == null ? 0 : fingerprint(pulling.fingerprints(), kind);
  }

  boolean hasEchoed() {
    return hasEchoed;
  }

  boolean hasOffered() {
    return heard != null;
  }

  boolean isFailing() {
    return isHung() || isSlow() || (heard != null && heard.failing());
  }

  /** Whether its offer has shown it fit to be a hub. */
  boolean isSound() {
    return heard != null && !heard.slow() && !isFailing();
  }

  /** Whether its word that it is slow stands in for an offer that says so. */
  private boolean isSlow() {
    return records.nowUs() < slowUntilUs && (heard == null || heard.detours().isEmpty());
  }

  boolean isHung() {
    return records.nowUs() < hungUntilUs;
  }

  boolean turnsToUs() {
    return heard != null && heard.bypass();
  }

  /** Whether it has offered kept messages that have yet to come, or has yet to offer at all. */
  private boolean mayBringMessages() {
    return !isHung()
        && (pulledUpTo < leastComparison
            || pull.lacksPartOf(Feeds.MESSAGES)
            || (owesComparison && pull.isDone()));
  }

  boolean mayHaveUnknownFeeds() {
    return mayBringMessages()
        && (heard == null || fingerprint(heard.fingerprints(), Feeds.MESSAGES_KIND) != 0);
  }

  List<String> detours() {
    if (isHung() || isSlow()) {
      return hungAmong;
    }
    return heard == null ? List.of() : heard.detours();
  }

  /** This node may have gained records that the neighbour did not get live. */
  void announce() {
    mayLackRecords = true;
  }

  void offerAgain() {
    mayLackRecords = true;
    owesOffer = true;
  }

  /**
   * This node has missed records, and the last offer may be too old to show that. The running pull
   * goes on, since more may be missed before any could end.
   */
  void fetchAgain() {
    if (heard != null) {
      leastComparison = ++comparisons;
      owesComparison = true;
      owesFileComparison = true;
      owesRefetch = !heard.fingerprints().isEmpty();
      owesFileRefetch = owesRefetch;
    }
  }

  /** What it gave may not be on the disk. It counts again once the next pull has ended. */
  void onLoss() {
    abandonPull();
    fetchAgain();
    sources = Echo.Sources.NONE;
    second.pulled = SecondEcho.Round.NONE;
  }

  void onPiece(Piece piece) {
    hungUntilUs = HungDisk.mayHaveSent(piece) ? hungUntilUs : 0;
    switch (piece.topic()) {
      case HUNG -> {
        Reader in = new Reader(piece.bytes());
        hungAmong = in.list(Offer.MAX_DETOURS, Contact::readName);
        boolean isOnlySlow = in.remaining() > 0 && in.flag();
        long untilUs = records.nowUs() + HungDisk.LEASE_US;
        hungUntilUs = isOnlySlow ? 0 : untilUs;
        slowUntilUs = isOnlySlow ? untilUs : 0;
      }
      case PARTED, TUNNEL, CLOCK -> {}
      case RECEIPT -> onReceipt(piece.serial(), new Reader(piece.bytes()));
      case OFFER, DETOUR, OWED -> onOffer(piece.serial(), Offer.read(new Reader(piece.bytes())));
      case POLL -> kept.polls.onPoll(this, new Reader(piece.bytes()), false);
      case PRESSING_POLL -> kept.polls.onPoll(this, new Reader(piece.bytes()), true);
      case ANSWER, PRESSING_ANSWER -> kept.polls.onAnswer(piece.bytes());
      case FILE_ASK -> fileResponder.onAsk(piece);
      case FILE_REPLY -> filePull.onReply(piece);
      case ASK -> responder.onAsk(piece);
      case REPLY -> pull.onReply(piece);
    }
  }

  private void onReceipt(long serial, Reader in) {
    if (isOfPresentSession(in.number()) && serial == sentSerial) {
      repeatUs = NEVER;
    }
  }

  /** A later session has forgotten all that an earlier one was told or asked. */
  private boolean isOfPresentSession(long theirs) {
    if (theirs > theirSession && theirSession != 0) {
      sent = null;
      abandonPull();
      second.sent = SecondEcho.Round.NONE;
      second.heard = SecondEcho.Round.NONE;
    }
    theirSession = Math.max(theirSession, theirs);
    return theirs == theirSession;
  }

  private void abandonPull() {
    pulling = null;
    leastComparison = comparisons + 1;
    filePull.abandon();
    sameFilesUs = 0;
    pull.abandon();
  }

  private void onOffer(long serial, Offer offer) {
    if (serial < heardSerial || !isOfPresentSession(offer.session())) {
      return;
    }
    send(Topic.RECEIPT, serial, new Writer(8).number(session).toBytes());
    if (serial == heardSerial) {
      return;
    }
    if (offer.fingerprints().isEmpty()) {
      abandonPull();
      owesRefetch = false;
      owesFileRefetch = false;
    }
    comparisons++;
    heard = offer;
    second.heard = offer.hasSecond() ? offer.second() : second.heard;
    heardSerial = serial;
    owesComparison = true;
    owesFileComparison = true;
    owesMessageComparison = true;
    long leadUs = records.clock.leadUs();
    records.clock.meet(offer.clocks().valuesUs(), offer.clocks().isSettled());
    records.postClock().follow(offer.clocks().postsUs());
    records.savedClock.onWallClock(offer.clocks().wallUs());
    sentLeadUs += records.clock.leadUs() - leadUs;
    if (gathered == Gathered.NOTHING && offer.gathered() != Gathered.NOTHING) {
      gathered = Gathered.CLOCKS;
    }
  }

  /** Answers the neighbour's asks if that is due, and returns when it will be. */
  long answer() {
    return Math.min(answer(responder, Topic.REPLY), answer(fileResponder, Topic.FILE_REPLY));
  }

  private long answer(Responder asked, Topic topic) {
    return asked.answer(
        records::nowUs,
        (serial, queries) ->
            send(topic, serial, Reply.to(queries, records, kept, neighbour, mayHaveValues())));
  }

  /**
   * Until this node has told it that it has the records beyond it, it may hold values that were
   * replaced before a newcomer joined, and so gives a newcomer none (X16).
   */
  private boolean mayHaveValues() {
    return hasEchoed
        || !(isEarly || new Disclosure(records, kept.belonging(), neighbour.name()).isForNewcomer);
  }

  /** Once the last pull is over, begins one for the kinds in which the latest offer differs. */
  void compare(Supplier<List<Long>> ours) {
    noteEndOfPull();
    if (hasGiven && pull.isDone() && filePull.isDone()) {
      // It may have lost its disk while its reply was on the way.
      hasGiven = false;
      announce();
    }
    if (heard != null && records.nowUs() >= fileComparisonUs()) {
      owesFileComparison = false;
      comparedFiles = fingerprint(heard.fingerprints(), Feeds.FILES_KIND);
      sameFilesUs = records.nowUs() + SAME_FILES_GAP_US;
      pullIfOffered(filePull, heard, Feeds.FILES_KIND, ours, owesFileRefetch);
      owesFileRefetch = false;
    }
    if (owesMessageComparison && heard != null && pull.keepsMessagesWaiting()) {
      owesMessageComparison = false;
      pullIfOffered(pull, heard, Feeds.MESSAGES_KIND, ours, owesRefetch);
    }
    if (owesComparison && heard != null && pull.isDone()) {
      owesMessageComparison = false;
      for (int kind = 0; kind < Feeds.FILES_KIND; kind++) {
        pullIfOffered(pull, heard, kind, ours, owesRefetch);
      }
      owesRefetch = false;
      pullingUpTo = comparisons;
      owesComparison = false;
      pulling = heard;
      pullingRound = second.heard;
      pull.wasUnsettled = false;
      noteEndOfPull();
    }
  }

  private long fileComparisonUs() {
    if (!owesFileComparison || heard == null || !filePull.isBetweenTurns()) {
      return NEVER;
    }
    boolean isSame = fingerprint(heard.fingerprints(), Feeds.FILES_KIND) == comparedFiles;
    return isSame && comparedFiles != 0 && !owesFileRefetch ? sameFilesUs : 0;
  }

  /** Asks for what none of those is bringing already, and returns when to look again. */
  long fetch(List<Partner> all) {
    long nextUs =
        Math.min(
            fetch(all, Topic.ASK, each -> each.pull),
            fetch(all, Topic.FILE_ASK, each -> each.filePull));
    return Math.min(nextUs, Math.max(fileComparisonUs(), records.nowUs()));
  }

  private long fetch(List<Partner> all, Topic topic, Function<Partner, Pull> pulls) {
    Pull pull = pulls.apply(this);
    if (pull.mayAsk() && context.turns().mayAsk(records.group, neighbour.name())) {
      long serial = context.serials().getAsLong();
      // A second copy over a cheaper way costs less than waiting for a dearer one, or for a slow
      // disk.
      List<Partner> rivals =
          all.stream()
              .filter(other -> !other.equals(this) && pull.yieldsTo(pulls.apply(other)))
              .filter(other -> isFailing() || !other.isFailing())
              .filter(other -> other.neighbour.way().compareTo(neighbour.way()) <= 0)
              .toList();
      byte[] ask =
          pull.ask(
              serial,
              range -> rivals.stream().anyMatch(other -> pulls.apply(other).isFetching(range)));
      if (ask != null) {
        send(topic, serial, ask);
      }
    }
    return pull.dueUs();
  }

  private static void pullIfOffered(
      Pull into, Offer offer, int kind, Supplier<List<Long>> ours, boolean always) {
    long offered = fingerprint(offer.fingerprints(), kind);
    if (always || (offered != 0 && offered != fingerprint(ours.get(), kind))) {
      into.begin(Range.ofKind(kind));
    }
  }

  private static long fingerprint(List<Long> all, int kind) {
    return kind < all.size() ? all.get(kind) : 0;
  }

  private void noteEndOfPull() {
    if (!pull.isDone() || pulling == null) {
      return;
    }
    pulledUpTo = pullingUpTo;
    second.pulled = pullingRound;
    if (pulling.gathered() == Gathered.RECORDS) {
      sources = pulling.sources();
      gathered = Gathered.RECORDS;
    }
  }

  /**
   * Has the next offer carry that round, unless the last one was too recent. Returns when to try
   * again.
   */
  long propose(SecondEcho.Round round) {
    if (records.nowUs() < nextRoundUs) {
      return nextRoundUs;
    }
    nextRoundUs = records.nowUs() + gapUs();
    second.sent = round;
    owesRound = true;
    return NEVER;
  }

  private long gapUs() {
    return switch (neighbour.way()) {
      case NEAR -> NEAR_GAP_US;
      case QUICK -> QUICK_GAP_US;
      case SLOW, TUNNEL -> SLOW_GAP_US;
    };
  }

  /**
   * Makes an offer if there is news or the last had no receipt, and returns when to look again.
   *
   * @param topic whether the neighbour is one by a detour
   */
  long offer(
      Topic topic,
      Gathered beyond,
      Echo.Sources from,
      boolean failing,
      List<String> detours,
      boolean bypass,
      Supplier<List<Long>> ours) {
    long nowUs = records.nowUs();
    boolean slow = context.storage().isSlow();
    boolean news =
        sent == null
            || owesRound
            || beyond.compareTo(sent.gathered()) > 0
            || (beyond == Gathered.RECORDS && !from.equals(sent.sources()))
            || topic != sentTopic
            || records.clock.leadUs() - sentLeadUs > CLOCK_JUMP_US
            || bypass != sent.bypass()
            || failing != sent.failing()
            || slow != sent.slow()
            || !detours.equals(sent.detours());
    if (sent != null && mayLackRecords && nowUs >= nextOfferUs) {
      news |= owesOffer || !ours.get().equals(sent.fingerprints());
      owesOffer = false;
      mayLackRecords = false;
    }
    if (news) {
      boolean hasRound = owesRound || (sent != null && sent.hasSecond() && repeatUs != NEVER);
      owesRound = false;
      sent =
          new Offer(
              session,
              beyond,
              from,
              Clocks.of(records),
              ours.get(),
              failing,
              slow,
              detours,
              bypass,
              hasRound ? second.sent : SecondEcho.Round.NONE);
      sentTopic = topic;
      hasEchoed |= beyond == Gathered.RECORDS;
      sentLeadUs = records.clock.leadUs();
      sentSerial = context.serials().getAsLong();
      nextOfferUs = nowUs + gapUs();
      repeatGapUs =
          neighbour.way().compareTo(Neighbour.Way.SLOW) >= 0 ? SLOW_GAP_US : Bulk.FIRST_REPEAT_US;
    }
    if (sent != null && (news || nowUs >= repeatUs)) {
      send(topic, sentSerial, sent.encode());
      repeatUs = nowUs + repeatGapUs;
      repeatGapUs = Math.min(2 * repeatGapUs, LAST_REPEAT_US);
    }
    long nextUs = Math.min(repeatUs, isHung() ? hungUntilUs : isSlow() ? slowUntilUs : NEVER);
    return Math.min(nextUs, mayLackRecords ? nextOfferUs : NEVER);
  }

  void send(Topic topic, long serial, byte[] message) {
    List<byte[]> pieces =
        Piece.cut(
            topic,
            serial,
            message,
            neighbour.way() == Neighbour.Way.TUNNEL
                ? Piece.TUNNELLED_BODY_BYTES
                : Piece.BODY_BYTES);
    context
        .afterCommit()
        .accept(() -> context.outputs().send(records.group, neighbour.id(), topic.code(), pieces));
  }
}
