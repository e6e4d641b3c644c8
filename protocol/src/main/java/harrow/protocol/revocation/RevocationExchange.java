package harrow.protocol.revocation;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Revocation;
import harrow.protocol.api.Counter;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Urgency;
import harrow.protocol.station.Revocations;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees that a node has a peer's revocations before it acts on anything else that the peer says
 * (R1). A stream begins with a digest of them. If that is not the node's own, it holds the peer's
 * frames back and sends a {@link Sketch}, from which the peer works out what the node lacks.
 *
 * <p>The answer may come behind the held frames, so the link cannot refuse the held frames. The
 * peer therefore limits what it sends after a digest, until the node says that the digest is
 * settled.
 */
public final class RevocationExchange {
  /** 288 bytes, which show up to five differences nineteen times in twenty. */
  private static final int FIRST_CELLS = 24;

  /** A statement is about as long as this many cells, and each sketch is as many times the last. */
  private static final int GROWTH = 8;

  /** The statements in one frame of an answer. Checking them takes less than a fade. */
  private static final int PAGE = 1024;

  /** More news than fills a packet is announced by a digest, since the peer may well have it. */
  private static final int MAX_NEWS = 12;

  /**
   * For each link. Overflow resets it, but an honest peer stops after 512 KiB and one more frame.
   */
  private static final int MAX_HELD_BYTES = 2 * Link.MAX_FRAME_BYTES;

  private static final int HELD_FRAME_OVERHEAD_BYTES = 32;

  /** The frames of a peer that may know of revocations that this node does not. */
  private static final class Wait {
    final ArrayDeque<byte[]> held = new ArrayDeque<>();
    byte[] digest = new byte[0];
    int heldBytes;
    int cells = FIRST_CELLS;
    boolean asked;
  }

  private final Station station;
  private final Revocations known;
  private final Links links;
  private final FarTurns turns;
  private final Predicate<String> isListed;
  private final Runnable enforce;
  private final BiConsumer<Link, Reader> deliver;
  private final Map<Link, Wait> waits = new LinkedHashMap<>();
  private final Map<Link, Effort> efforts = new HashMap<>();

  /** Each peer's latest question, while it is put off. It is never dropped: the asker waits. */
  private final Map<Link, Compare> questions = new LinkedHashMap<>();

  /** The links that have been sent a digest since an operator last handed a revocation in. */
  private final Set<Link> asked = new LinkedHashSet<>();

  /** What this node knew then. */
  private byte[] askedAbout = new byte[0];

  /**
   * @param isListed whether a view of this node's lists that device
   * @param enforce run whenever a revocation has been learned
   * @param deliver given each frame that was held back, in order
   */
  public RevocationExchange(
      Station station,
      Links links,
      Predicate<String> isListed,
      Runnable enforce,
      BiConsumer<Link, Reader> deliver) {
    this.station = station;
    this.known = station.revocations;
    this.links = links;
    this.isListed = isListed;
    turns = new FarTurns(station.agenda);
    this.enforce = enforce;
    this.deliver = deliver;
  }

  /** The caller must send it at once. */
  public Preamble preambleFor(Link link) {
    byte[] digest = known.digest();
    if (digest.length > 0) {
      link.onHoldBegun();
      asked.add(link);
    }
    return new Preamble(link.seenAt(), digest);
  }

  /** Sends every peer the digest, which it settles only once it has all that this node knows. */
  public void askForReceipts() {
    if (!Arrays.equals(askedAbout, known.digest())) {
      askedAbout = known.digest();
      asked.clear();
    }
    for (Link link : links.all()) {
      // An operator may hand in hundreds that the node has taken already, each for its verdict.
      if ((link.isInUse() || link.isLively()) && !asked.contains(link)) {
        link.send(Codec.encode(preambleFor(link)), Urgency.EXPRESS);
      }
    }
  }

  /** The peers that have shown that they hold every revocation that was handed in here. */
  public List<String> informed() {
    return asked.stream()
        .filter(link -> link.hasSettledDigests() && !link.isRevoked())
        .map(Link::name)
        .toList();
  }

  /** Whether that peer may know of revocations that this node does not. */
  boolean awaits(Link link) {
    return waits.containsKey(link);
  }

  /**
   * Keeps a frame for later if the peer's revocations are still awaited, or drops it if the peer is
   * revoked (R2), and says if it did either.
   */
  public boolean holdsBack(Link link, Reader frame) {
    Wait wait = waits.get(link);
    if (wait == null && !link.isDismissed()) {
      return false;
    }
    byte[] bytes = frame.peekRest();
    Class<?> kind = Codec.kindOf(bytes);
    if (kind == Preamble.class || kind == Compare.class || kind == Revoked.class) {
      return false;
    }
    if (wait == null || link.isDismissed()) {
      return true;
    }
    wait.held.add(bytes);
    wait.heldBytes += bytes.length + HELD_FRAME_OVERHEAD_BYTES;
    if (wait.heldBytes > MAX_HELD_BYTES) {
      station.counters.count(Counter.FRAMES_REJECTED);
      link.abandon();
    }
    return true;
  }

  public void onPreamble(Link link, Preamble preamble) {
    byte[] digest = preamble.revocations();
    if (digest.length == 0) {
      return;
    }
    Wait wait = waits.get(link);
    if (wait == null && !Arrays.equals(digest, known.digest())) {
      wait = new Wait();
      waits.put(link, wait);
      ask(link, wait);
    } else {
      // It is our own, or it takes the place of an earlier one. The end of a wait settles the last.
      settle(link);
    }
    if (wait != null) {
      // An answer that is yet to come follows this in the stream, and so covers it as well.
      wait.digest = digest;
    }
  }

  private static void settle(Link link) {
    link.send(
        Codec.encode(new Revoked(Revoked.Why.DIGEST_SETTLED, List.of())),
        link.isDismissed() ? Urgency.EXPRESS : Urgency.ROUTINE);
  }

  /** Does what has been put off (R5). */
  public void poll() {
    if (!questions.isEmpty() || !waits.isEmpty()) {
      new LinkedHashMap<>(questions).forEach(this::onCompare);
      waits.forEach(this::ask);
    }
  }

  private boolean maySketch(Link link, boolean answers) {
    Effort effort = effortFor(link);
    long nowUs = station.nowUs();
    boolean resting = answers && link.isBystander() && !effort.hasRested(nowUs, link.run(), known);
    // An honest peer does not ask again before it has its answer.
    boolean behind = answers && link.hasExpressQueued() && effort.hasAnswered();
    if (resting || behind || !effort.takeSketch(nowUs)) {
      station.agenda.wakeAt(nowUs + SECOND / Effort.SKETCHES_A_SECOND);
      return false;
    }
    return true;
  }

  private Effort effortFor(Link link) {
    return efforts.computeIfAbsent(link, _ -> new Effort());
  }

  private void ask(Link link, Wait wait) {
    if (wait.asked || !maySketch(link, false)) {
      return;
    }
    wait.asked = true;
    long salt = station.entropy.nextLong();
    Sketch sketch = Sketch.empty(salt, wait.cells);
    known.fingerprints().forEach(sketch::toggle);
    new Compare(known.count(), salt, sketch.bytes()).sendTo(link);
  }

  public void onCompare(Link link, Compare compare) {
    Sketch sketch = new Sketch(compare.salt(), compare.sketch());
    if (turns.mustWait(link) || !maySketch(link, true)) {
      questions.put(link, compare);
      return;
    }
    questions.remove(link);
    known.fingerprints().forEach(sketch::toggle);
    Optional<Set<Long>> difference = sketch.drain();
    if (difference.isPresent()) {
      answer(link, known.statements(difference.get()));
    } else if (known.count() <= sketch.cells()
        || compare.count() <= known.count() / 2
        || GROWTH * compare.sketch().length >= Link.MAX_FRAME_BYTES) {
      // The whole list is no longer than the next sketch would be, or half of it is needed anyway,
      // or that sketch would fit no frame.
      answer(link, known.statements());
    } else {
      new Revoked(Revoked.Why.SKETCH_TOO_SMALL, List.of()).sendTo(link);
    }
  }

  /** Our own comes last, since the peer will take no page after it. */
  private void answer(Link link, List<byte[]> lacking) {
    Optional<String> own = Optional.of(station.identity.name());
    List<byte[]> statements = new ArrayList<>(lacking);
    if (statements.size() > PAGE) {
      statements.sort(Comparator.comparing(each -> Revocation.nameIn(each).equals(own)));
    }
    effortFor(link).onAnswered(station.nowUs(), statements.size(), known);
    int sent = 0;
    for (; statements.size() - sent > PAGE; sent += PAGE) {
      new Revoked(Revoked.Why.NEWS, statements.subList(sent, sent + PAGE)).sendTo(link);
    }
    new Revoked(Revoked.Why.ALL_YOU_LACK, statements.subList(sent, statements.size())).sendTo(link);
  }

  public void onRevoked(Link link, Revoked revoked) {
    if (!learn(revoked.statements(), link)) {
      // No honest node passes one on, and thousands more may be waiting to be checked (R5).
      link.abandon();
      throw new MalformedException("a forged revocation");
    }
    Wait wait = waits.get(link);
    if (wait != null && revoked.why() == Revoked.Why.ALL_YOU_LACK) {
      release(link, wait);
    } else if (wait != null && revoked.why() == Revoked.Why.SKETCH_TOO_SMALL) {
      require(known.count() > wait.cells / 2, "the whole list was due");
      wait.cells *= GROWTH;
      wait.asked = false;
      ask(link, wait);
    } else if (revoked.why() == Revoked.Why.DIGEST_SETTLED) {
      link.onHoldEnded();
      if (link.hasSettledDigests()) {
        // It has had the answer from another.
        questions.remove(link);
      }
    }
  }

  /**
   * Takes statements, and returns whether none was forged. A peer's are taken only up to the first
   * that is (R5). An operator's, which have no source, may come in batches.
   *
   * @throws IllegalArgumentException if one of an operator's is from a deputy that has been ended.
   *     The others are taken.
   */
  public boolean learn(List<byte[]> given, @Nullable Link source) {
    List<byte[]> statements =
        source != null
            ? given
            : given.stream().flatMap(each -> Revocation.statementsIn(each).stream()).toList();
    List<byte[]> news = new ArrayList<>();
    boolean areTrue = true;
    boolean areInTime = true;
    for (int i = 0; i < statements.size() && (areTrue || source == null); i++) {
      Revocations.Verdict verdict =
          source == null ? known.introduce(statements.get(i)) : known.offer(statements.get(i));
      areInTime &= verdict != Revocations.Verdict.TOO_LATE;
      areTrue &= verdict != Revocations.Verdict.FORGED;
      if (verdict == Revocations.Verdict.NEW) {
        news.add(statements.get(i));
      }
    }
    if (!news.isEmpty()) {
      announce(news, source);
      enforce.run();
      releaseThoseCaughtUpWith();
    }
    if (!areInTime) {
      throw new IllegalArgumentException(
          "the deputy that signed it has been ended, by itself or together with a later one: revoke that name at the authority");
    }
    return areTrue;
  }

  private void announce(List<byte[]> news, @Nullable Link source) {
    boolean revoked =
        known.covers(station.identity.name(), station.identity.credential().generation());
    List<byte[]> pressing =
        news.size() > MAX_NEWS
            ? news.stream().filter(this::isPressing).limit(MAX_NEWS).toList()
            : List.of();
    if (news.size() > MAX_NEWS) {
      turns.onNews(news.size());
    }
    for (Link link : links.all()) {
      if (link.isInUse() && link != source) {
        if (!pressing.isEmpty()) {
          link.send(Codec.encode(new Revoked(Revoked.Why.NEWS, pressing)), Urgency.EXPRESS);
        }
        turns.onTold(link);
        // A peer hangs up when it hears of our own, so that must not outrun what it has yet to get.
        boolean byDigest = news.size() > MAX_NEWS || (revoked && !link.hasSettledDigests());
        var frame = byDigest ? preambleFor(link) : new Revoked(Revoked.Why.NEWS, news);
        link.send(Codec.encode(frame), Urgency.EXPRESS);
      }
    }
  }

  /**
   * Whether it shuts out another device that may be reading now, and so cannot wait for a long
   * list.
   */
  private boolean isPressing(byte[] statement) {
    return Revocation.nameIn(statement)
        .filter(name -> !name.equals(station.identity.name()) && isListed.test(name))
        .isPresent();
  }

  private void releaseThoseCaughtUpWith() {
    for (Link link : List.copyOf(waits.keySet())) {
      Wait wait = waits.get(link);
      if (wait != null && Arrays.equals(wait.digest, known.digest())) {
        release(link, wait);
      }
    }
  }

  private void release(Link link, Wait wait) {
    settle(link);
    // A frame may reset the link, which empties the queue.
    while (!wait.held.isEmpty()) {
      deliver.accept(link, new Reader(wait.held.remove()));
    }
    waits.remove(link);
  }

  public long heldBytes(Link link) {
    return (waits.get(link) instanceof Wait wait ? (long) wait.heldBytes : 0)
        + (questions.get(link) instanceof Compare compare ? compare.sketch().length : 0);
  }

  public void onReset(Link link) {
    asked.remove(link);
    turns.onReset(link);
    questions.remove(link);
    Wait wait = waits.remove(link);
    if (wait != null) {
      wait.held.clear();
    }
  }
}
