package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.store.kept.Addendum;
import harrow.store.kept.Digest;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Post;
import harrow.store.kept.Proof;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks and stores the feeds and kept messages of one reply (H4). Any call may throw {@link
 * harrow.protocol.wire.MalformedException}.
 */
final class FeedIntake {
  /** Runs grow a little where holders join theirs up. Beyond this, the reply is not honest. */
  private static final int MAX_RUN_BYTES = 16 * FeedReply.RUN_BYTES;

  /** What a message counts besides its bytes in the reply, so that empty ones are bounded too. */
  private static final int POST_BYTES = 32;

  /** What a part of the reply has come to. */
  enum Effect {
    NONE,
    /** It was asked for, and has come another way meanwhile. */
    PROGRESS,
    GAIN,
    /** Nothing more of this feed can be taken at present. */
    REFUSAL
  }

  private record Unproved(Post post, long leftUs, long freshUntilUs) {}

  private record Introduced(Feed feed, Recipients recipients) {}

  private final Kept kept;
  private final Slack slack;
  private final List<Unproved> run = new ArrayList<>();
  private int runBytes;
  private @Nullable Recipients list;
  private @Nullable Digest current;

  /** A feed that would take another's place. Its state follows, and shows whether it should. */
  private @Nullable Introduced undecided;

  private long position;

  /** Up to this number the reply has answered for its latest feed, if that takes windows. */
  private long answeredSeq;

  FeedIntake(Kept kept, Slack slack) {
    this.kept = kept;
    this.slack = slack;
  }

  /** That of the feed which the reply has come to. */
  long position() {
    return position;
  }

  long answeredSeq() {
    return answeredSeq;
  }

  Effect onPageEnd(Query.Follow query, Reader in) {
    long seq = in.upTo(Spans.MAX_SEQ - 1);
    answeredSeq = Math.max(answeredSeq, seq);
    return isAsked(query, seq) ? Effect.PROGRESS : Effect.NONE;
  }

  private boolean isAsked(Query.Follow query, long seq) {
    return query.held().stream()
        .noneMatch(held -> held.feed().equals(current) && held.unwanted().contains(seq));
  }

  void onRecipients(Reader in) {
    list = Recipients.parse(in.raw(in.remaining()));
  }

  Effect onHeader(Query.Follow query, Credential author, Reader in) {
    Posts posts = kept.posts();
    Feed feed = new Feed(posts.records.group, FeedHeader.read(in), author);
    moveTo(query, feed);
    if (posts.feeds.find(feed.id) != null) {
      return Effect.NONE;
    }
    require(feed.header.isSignedBy(author, posts.records.group), "not its author's");
    Digest id = feed.header.recipients();
    Recipients recipients =
        list != null && list.id().equals(id) ? list : posts.feeds.entitlement.find(id);
    feed.activeUs = posts.records.nowUs() - Feed.OFFERED_US;
    if (recipients == null) {
      return refuse(feed);
    } else if (posts.feeds.isCrowded(author.name())) {
      undecided = new Introduced(feed, recipients);
      return Effect.NONE;
    }
    return add(new Introduced(feed, recipients));
  }

  private Effect add(Introduced it) {
    return kept.posts().feeds.add(it.feed, it.recipients, Posts.SLACK)
        ? Effect.GAIN
        : refuse(it.feed);
  }

  /** Takes the undecided feed, if that is the current one, unless it is empty and of no use. */
  private Effect decide(long activeUs, long nowUs) {
    Introduced it = undecided;
    undecided = null;
    return it != null
            && it.feed.id.equals(current)
            && (activeUs == nowUs || kept.posts().feeds.isWorthAPlace(it.feed, activeUs))
        ? add(it)
        : Effect.NONE;
  }

  private void moveTo(Query.Follow query, Feed feed) {
    require(query.range().contains(feed.position()), "not asked for");
    position = feed.position();
    answeredSeq = 0;
  }

  Effect onFeed(Query.Follow query, Reader in) {
    Posts posts = kept.posts();
    current = Digest.read(in);
    endRun();
    long expiredSeq = in.upTo(Spans.MAX_SEQ);
    long nowUs = posts.records.nowUs();
    long activeUs = nowUs - in.upTo(Integer.MAX_VALUE) * SECOND;
    Effect decided = decide(activeUs, nowUs);
    if (!(posts.feeds.find(current) instanceof Feed feed)) {
      return decided;
    }
    moveTo(query, feed);
    long before = feed.fingerprint(true);
    boolean wasDormant = feed.isDormant(nowUs);
    if (wasDormant) {
      feed.activeUs = Math.max(feed.activeUs, activeUs);
      posts.feeds.touch(feed);
    }
    boolean goesFurther = onExtent(feed, in);
    if (posts.mayHold(feed)) {
      posts.onExpired(feed, expiredSeq);
    }
    if (feed.replaced.canBeAny()) {
      boolean wasAllReplaced = feed.isAllReplaced();
      posts.onReplaced(feed, Spans.read(in));
      goesFurther |= wasAllReplaced != feed.isAllReplaced();
    }
    return goesFurther || before != feed.fingerprint(true) || wasDormant != feed.isDormant(nowUs)
        ? Effect.GAIN
        : decided;
  }

  /** Returns whether a device that may not hold the feed has news of it to pass on (H11). */
  private boolean onExtent(Feed feed, Reader in) {
    Posts posts = kept.posts();
    long cameUs = posts.records.nowUs() - posts.records.waitedUs();
    boolean isNews =
        feed.extent.reach(in.upTo(Spans.MAX_SEQ), cameUs - LiveRecord.readAgeMs(in) * MS);
    var _ = posts.amendments.take(feed, new Addendum(in.blob()));
    if (isNews) {
      posts.feeds.touch(feed);
      posts.omissions.onNews(feed);
      posts.gaps.onExtent(feed);
    }
    return isNews && !posts.mayHold(feed);
  }

  void onCaveats(Reader in) {
    Feeds feeds = kept.posts().feeds;
    if (current != null && feeds.find(current) instanceof Feed feed) {
      feed.mayFollowLost |= in.flag();

      feeds.touch(feed);
    }
  }

  Effect onGone(Reader in) {
    Posts posts = kept.posts();
    return current != null
            && posts.feeds.find(current) instanceof Feed feed
            && posts.onExpired(feed, Spans.read(in))
        ? Effect.GAIN
        : Effect.NONE;
  }

  /** A message that {@code continues} the last one is written as its difference from it. */
  Effect onPost(Query.Follow query, Reader in, boolean continues) {
    Posts posts = kept.posts();
    if (current == null || !(posts.feeds.find(current) instanceof Feed feed)) {
      return Effect.NONE;
    }
    int bytes = in.remaining();
    long leftUs = in.upTo(Integer.MAX_VALUE) * Reply.LIFE_STEP_US;
    Digest link = run.isEmpty() ? Digest.NONE : run.getLast().post.linkForNext(feed.id);
    require(!continues || !run.isEmpty(), "nothing to continue");
    Post post =
        continues ? run.getLast().post.readNext(in, link) : Post.read(in, feed.header, link);
    if (continues) {
      leftUs = Math.min(run.getLast().leftUs + leftUs, post.body().keepS() * SECOND);
    }
    if (!post.link().equals(link)) {
      endRun();
    }
    run.add(new Unproved(post, leftUs, slack.freshUntilUs(leftUs)));
    if (!post.isSigned()) {
      runBytes += bytes + POST_BYTES;
      require(
          runBytes <= MAX_RUN_BYTES && feed.header.kind() != FeedHeader.Kind.KEYED, "no signature");
      return Effect.NONE;
    }
    return takeRun(query, feed, new Proof(List.of(), post.signature()));
  }

  /** The holder lacks the message after the last one, and proves that without it. */
  Effect onProof(Query.Follow query, Reader in) {
    if (current == null || !(kept.posts().feeds.find(current) instanceof Feed feed)) {
      return Effect.NONE;
    }
    Proof proof = Proof.read(in);
    require(!run.isEmpty() && !proof.digests().isEmpty(), "nothing to prove");
    return takeRun(query, feed, proof);
  }

  private Effect takeRun(Query.Follow query, Feed feed, Proof ofLast) {
    Posts posts = kept.posts();
    Post post = run.getLast().post;
    require(ofLast.proves(post, feed.author, feed.id), "not its author's");
    if (!post.isOfFormat3()) {
      List<Digest> digests =
          Stream.concat(
                  run.stream().skip(1).map(each -> each.post.digest(feed.id)),
                  ofLast.digests().stream())
              .toList();
      posts.proofs.add(feed, run.getFirst().post.seq(), new Proof(digests, ofLast.signature()));
    }
    Effect effect = isAsked(query, post.seq()) ? Effect.PROGRESS : Effect.NONE;
    long longestUs = 0;
    for (Unproved each : run) {
      boolean isGone = feed.gone.contains(each.post.seq());
      // Each must last as long as those that it proves.
      longestUs =
          Math.max(longestUs, isGone ? posts.timeOff.leftUs(each.post, each.leftUs) : each.leftUs);
      if (!feed.had.contains(each.post.seq())) {
        effect =
            posts.merge(feed, each.post, longestUs - slack.queuedUs(), each.freshUntilUs, true)
                ? Effect.GAIN
                : refuse(feed);
      }
    }
    answeredSeq = Holding.needsWindows(feed) ? post.seq() : 0;
    endRun();
    return effect;
  }

  private Effect refuse(Feed feed) {
    kept.reach.onRefused(feed.author.name());
    return Effect.REFUSAL;
  }

  private void endRun() {
    run.clear();
    runBytes = 0;
  }
}
