package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Addendum;
import harrow.store.kept.Digest;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Post;
import harrow.store.kept.Proof;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Reply} that gives a neighbour the feeds and kept messages that it lacks
 * (H4).
 */
final class FeedReply {
  /** A run of messages shares one signature up to this size, which is also what a cut can waste. */
  static final int RUN_BYTES = 8 << 10;

  private final Reply reply;
  private final Posts posts;
  private final String asker;
  private final long nowUs;
  private final Map<Digest, Spans> comingLive;

  /** The lists of recipients that the asker has, by the low halves of their ids. */
  private final Set<Long> lists = new HashSet<>();

  /** The same for addenda, by their fingerprints. */
  private final Set<Long> addenda = new HashSet<>(Set.of(Addendum.NONE.fingerprint()));

  /** It is written once it is known whether the next message can prove it. */
  private @Nullable HeldPost pending;

  private @Nullable HeldPost written;
  private int runBytes;

  /** Those that were asked for, and are held only for this node's own readers. */
  private Spans overdue = new Spans();

  /** Up to here the asker may yet deliver others than those. It is said before any message. */
  private RecentlyLive.@Nullable Place awaited;

  FeedReply(
      Reply reply,
      Posts posts,
      String asker,
      Map<Digest, Spans> comingLive,
      RecentlyLive.@Nullable Place awaited) {
    this.awaited = awaited;
    this.comingLive = comingLive;
    this.reply = reply;
    this.posts = posts;
    this.asker = asker;
    nowUs = posts.records.nowUs();
  }

  /** Returns whether the answer is whole. */
  boolean answer(Query.Follow query) {
    lists.addAll(query.lists());
    addenda.addAll(query.addenda());
    Map<Digest, Holding> held = new HashMap<>();
    for (Holding holding : query.held()) {
      held.put(holding.feed(), holding);
      if (posts.feeds.find(holding.feed()) instanceof Feed feed) {
        lists.add(feed.header.recipients().low());
      }
    }
    for (Feed feed : posts.feeds.in(query.range())) {
      if (posts.feeds.isOffered(feed, nowUs)
          && (query.takesVoid() || !posts.feeds.isVoid(feed))
          && (reply.isFull() || !answer(feed, held.get(feed.id)))) {
        return false;
      }
    }
    return true;
  }

  private boolean answer(Feed feed, @Nullable Holding theirs) {
    long firstSeq = posts.feeds.entitlement.firstAdmitted(feed, asker);
    boolean entitled = firstSeq != Entitlement.NONE;
    Spans lacking =
        feed.count > 0 && posts.feeds.mayGive(feed, asker) ? feed.had.copy() : new Spans();
    lacking.removeAll(theirs == null ? new Spans() : theirs.unwanted());
    lacking.removeAll(comingLive.getOrDefault(feed.id, new Spans()));
    feed.inFlight.forEach(lacking::remove);
    if (entitled && firstSeq > 1) {
      lacking.remove(1, firstSeq - 1);
    }
    boolean lacksAddendum = !addenda.contains(feed.extent.addendum.fingerprint());
    long expiredSeq = entitled ? posts.feeds.lastGone(feed) : 0;
    EndedWord word = entitled ? EndedWord.of(feed, posts.rows, theirs) : EndedWord.ofWhole(feed);
    lacking.remove(word.lastSeq() + 1, Spans.MAX_SEQ);
    if (theirs == null) {
      introduce(feed);
    } else if (entitled
        && !lacksAddendum
        && lacking.isEmpty()
        && word.replaced().isEmpty()
        && expiredSeq <= theirs.expiredSeq()
        && !goesFurther(feed, theirs)
        && !theirs.dormant()) {
      return true;
    }
    if (posts.records.successors.of(feed.author) instanceof Credential successor) {
      var _ = reply.indexOf(successor);
    }
    Writer state = new Writer(32).u8(Reply.FEED);
    feed.id.write(state);

    state.number(expiredSeq).number(feed.idleUs(nowUs) / SECOND);
    feed.extent.tell(state, nowUs, lacksAddendum);
    if (feed.replaced.canBeAny()) {
      word.replaced().write(state);
    }
    reply.part(state);
    if (!word.expired().isEmpty()) {
      tellGone(word.expired());
    }
    feed.mayFollowLost |= feed.beganAlone && theirs == null && posts.mayLackOwn();
    if (feed.mayFollowLost && !lacking.isEmpty()) {
      reply.part(new Writer(8).u8(Reply.CAVEATS).flag(true));
    }
    if (reply.isForOutsider && !posts.order.isSettled(feed.author.name())) {
      reply.part(new Writer(1).u8(Reply.UNSETTLED));
    }

    if (awaited instanceof RecentlyLive.Place place && !lacking.isEmpty() && !feed.isFile()) {
      reply.part(new Writer(16).u8(Reply.AWAIT).number(place.view()).number(place.seq()));
      awaited = null;
    }
    for (long from = lacking.nextPresent(0); from <= lacking.last(); ) {
      long to = lacking.firstAbsent(from);
      if (reply.isFull()) {
        return false;
      }
      give(feed, from, to);
      from = lacking.nextPresent(to);
    }
    boolean hasGivenAll = lacking.isEmpty() || !reply.isFull();
    if (hasGivenAll && word.lastSeq() < Spans.MAX_SEQ) {
      reply.part(new Writer(8).u8(Reply.PAGE_END).number(word.lastSeq()));
      return false;
    }
    return hasGivenAll;
  }

  /** Even one that cannot be given must be heard of, or a later one would skip it with no gap. */
  private boolean goesFurther(Feed feed, Holding theirs) {
    long lastSeq = feed.extent.lastSeq;
    return lastSeq > theirs.lastSeq()
        && !feed.inFlight.contains(lastSeq)
        && !comingLive.getOrDefault(feed.id, new Spans()).contains(lastSeq);
  }

  private void give(Feed feed, long from, long to) {
    long next = from;
    do {
      next = giveRows(feed, next, to);
      if (unproved() instanceof HeldPost last && posts.proofs.of(last) instanceof Proof proof) {
        write(last, false);
        Writer out = new Writer(256).u8(Reply.PROOF);
        proof.write(out);
        reply.part(out);
        pending = null;
        runBytes = 0;
      } else if (unproved() instanceof HeldPost last) {
        HeldPost prover = posts.proofs.afterOneOfFormat3(last);
        flush(prover);
        next = prover == null ? next : prover.post().seq() + 1;
      }
    } while (unproved() != null || (next < to && !reply.isFull()));
    flush(null);
    if (!overdue.isEmpty()) {
      tellGone(overdue.highest(Spans.MAX_SPANS));
      overdue = new Spans();
    }
  }

  private void tellGone(Spans numbers) {
    Writer out = new Writer(8).u8(Reply.GONE);
    numbers.write(out);
    reply.part(out);
  }

  /**
   * It also stops where a proof is lacking. Returns the number of the first row that it has left.
   */
  private long giveRows(Feed feed, long from, long to) {
    long[] left = {Long.MAX_VALUE};
    posts.parity.inFeed(
        feed,
        from,
        row -> {
          // A message without a signature needs those after it, even if the asker has them.
          boolean wanted =
              unproved() instanceof HeldPost last
                  ? row.seq() == last.post().seq() + 1
                  : row.seq() < to && !reply.isFull();
          if (wanted) {
            HeldPost held = HeldPost.of(feed, row);
            boolean isOver = held.leftUs(nowUs) == 0;
            if (isOver && !feed.isFile()) {
              feed.withheldSeq = Math.max(feed.withheldSeq, row.seq());
              overdue.add(row.seq());
            }
            flush(isOver ? null : held);
          } else {
            left[0] = row.seq();
          }
          return wanted;
        });
    return left[0];
  }

  private @Nullable HeldPost unproved() {
    return pending == null || pending.post().isSigned() ? null : pending;
  }

  private void introduce(Feed feed) {
    Digest id = feed.header.recipients();
    if (lists.add(id.low()) && posts.feeds.entitlement.find(id) instanceof Recipients list) {
      reply.part(new Writer(256).u8(Reply.RECIPIENTS).raw(list.encoded()));
    }
    Writer out = new Writer(128).u8(Reply.HEADER).number(reply.indexOf(feed.author));
    feed.header.write(out);
    reply.part(out);
  }

  /**
   * Writes the pending message, and puts the next in its place unless the reply has no room for it.
   */
  private void flush(@Nullable HeldPost next) {
    if (pending instanceof HeldPost held) {
      Post post = held.post();
      // A keyed message may be replaced, and one with a shorter life would leave the others
      // unproved. One of format 3 can have no proof but its own signature or the next message.
      boolean provedByNext =
          next != null
              && next.post().seq() == post.seq() + 1
              && (!post.isSigned()
                  || (held.feed().header.kind() != FeedHeader.Kind.KEYED
                      && !post.isOfFormat3()
                      && post.seq() % Proof.BLOCK != 0
                      && next.post().body().keepS() == post.body().keepS()
                      && runBytes + held.row().bytes().length + next.row().bytes().length
                          < RUN_BYTES));
      if (provedByNext || post.isSigned()) {
        write(held, !provedByNext);
      }
      runBytes = provedByNext ? runBytes + held.row().bytes().length : 0;
    }
    pending = runBytes > 0 || !reply.isFull() ? next : null;
  }

  private void write(HeldPost held, boolean withSignature) {
    reply.noteFreshness(stepsLeft(held) * Reply.LIFE_STEP_US, held.freshUs(posts.records));
    Writer out = new Writer(held.row().bytes().length);
    if (runBytes > 0
        && written instanceof HeldPost last
        && held.post().continues(last.post())
        && stepsLeft(held) >= stepsLeft(last)) {
      out.u8(Reply.NEXT_POST).number(stepsLeft(held) - stepsLeft(last));
      held.post().writeAsNext(out, withSignature);
    } else {
      out.u8(Reply.POST).number(stepsLeft(held));
      held.post().write(out, held.feed().header, runBytes == 0, withSignature);
    }
    reply.part(out);
    written = held;
  }

  private long stepsLeft(HeldPost held) {
    return Math.ceilDiv(held.leftUs(nowUs), Reply.LIFE_STEP_US);
  }
}
