package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.kept.Digest;
import harrow.store.kept.Post;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Holds back a message that this node's wall clock takes for a repeat, and its author's for a new
 * use of a token, and asks the other recipients (H14). One that has not rebooted since the first
 * copy knows by its uptime. Alone, the clock may have stood still, and the member may lie.
 */
final class DoubtedRepeats {
  private static final long ASK_GAP_US = 2 * SECOND;

  /** A member answers only once it has fetched the message. A repeat is better than a loss. */
  private static final long PATIENCE_US = 60 * SECOND;

  private record Message(Digest feed, long seq) {}

  private static final class Question {
    final Set<String> unable = new HashSet<>();
    final long sinceUs;
    long askUs;
    boolean isOver;

    Question(long sinceUs) {
      this.sinceUs = sinceUs;
    }
  }

  private final Posts posts;
  private final Reach reach;

  /** Each is forgotten once none of its author's messages waits. */
  private final Map<Message, Question> open = new LinkedHashMap<>();

  DoubtedRepeats(Posts posts, Reach reach) {
    this.posts = posts;
    this.reach = reach;
  }

  boolean isInDoubt(Feed feed, Post post) {
    return !feed.repeats.contains(post.seq()) && posts.repeats.mayBeRepeat(feed, post);
  }

  /** Whether that message, whose turn has come, must wait for the members' word. */
  boolean holds(Feed feed, Post post) {
    return isInDoubt(feed, post)
        && !open.computeIfAbsent(
                new Message(feed.id, post.seq()), _ -> new Question(posts.records.nowUs()))
            .isOver;
  }

  void onWord(Digest id, long seq, String member, boolean isRepeat) {
    if (!(open.get(new Message(id, seq)) instanceof Question question) || question.isOver) {
      return;
    }
    question.unable.add(member);
    if (isRepeat
        && posts.feeds.find(id) instanceof Feed feed
        && posts.find(feed, seq) instanceof HeldPost held
        && posts.repeats.confirm(feed, held.post())) {
      feed.repeats.add(seq);
      posts.feeds.touch(feed);
      end(feed, question);
    }
  }

  /** Asks what is due, and returns when to look again. */
  long advance() {
    open.keySet()
        .removeIf(it ->
            !(posts.feeds.find(it.feed) instanceof Feed feed
                && posts.order.isWaiting(feed.author.name())));
    long nextUs = NEVER;
    for (Map.Entry<Message, Question> each : open.entrySet()) {
      if (!each.getValue().isOver && posts.feeds.find(each.getKey().feed) instanceof Feed feed) {
        nextUs = Math.min(nextUs, advance(feed, each.getKey().seq, each.getValue()));
      }
    }
    return nextUs;
  }

  private long advance(Feed feed, long seq, Question question) {
    long nowUs = posts.records.nowUs();
    Entitlement entitlement = posts.feeds.entitlement;
    Predicate<String> mayKnow =
        member ->
            !member.equals(posts.records.self().name())
                && !question.unable.contains(member)
                && entitlement.firstAdmitted(feed, member) <= seq
                && reach.isPresent(member);
    if (nowUs >= question.sinceUs + PATIENCE_US
        || (reach.isSteady(question.sinceUs)
            && entitlement.belonging().present().keySet().stream().noneMatch(mayKnow))) {
      end(feed, question);
      return nowUs;
    }
    if (nowUs >= question.askUs) {
      question.askUs = nowUs + ASK_GAP_US;
      reach.polls.askIfRepeat(feed.id, seq, mayKnow);
    }
    return question.askUs;
  }

  private void end(Feed feed, Question question) {
    question.isOver = true;
    posts.order.stir(feed);
  }
}
