package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.kept.Digest;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Receipt;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Asks a view's recipients whether any has a message that this node lacks (H6). The echo cannot say
 * so, since it passes through members that the message has to go around (H5).
 */
final class FarHolders {
  private static final long ASK_GAP_US = 10 * SECOND;

  /** An older build that has nothing of a feed gives no answer, and nor does a hung disk. */
  private static final long SILENCE_US = 60 * SECOND;

  private static final class Question {
    final Set<String> lacking = new HashSet<>();
    long view;
    long askUs;
    long endUs;

    /** Since when nobody has been left to ask. */
    long answeredUs = NEVER;
  }

  private final Posts posts;
  private final Reach reach;
  private final Map<Digest, Question> open = new HashMap<>();
  private long dueUs = NEVER;

  FarHolders(Posts posts, Reach reach) {
    this.posts = posts;
    this.reach = reach;
  }

  /** Whether one of that author's messages may still be on its way around. */
  boolean mayHave(String author) {
    return posts.feeds.of(author).stream().filter(this::mayHave).count() > 0;
  }

  /** Whether this node knows of a message for it that it has not had, and that may still exist. */
  boolean isLacking(Feed feed) {
    return !feed.isFile() && !posts.feeds.isVoid(feed) && firstLacking(feed) <= feed.extent.lastSeq;
  }

  private boolean mayHave(Feed feed) {
    Entitlement entitlement = posts.feeds.entitlement;
    Set<String> members = entitlement.belonging().present().keySet();
    if (!isLacking(feed)
        || mayBeReplaced(feed)
        || members.stream().allMatch(member -> entitlement.admits(feed, member))) {
      open.remove(feed.id);
      return false;
    }
    long nowUs = posts.records.nowUs();
    // Answers are void in a later view, but must stand for long enough to be acted on.
    open.values()
        .removeIf(each -> each.view != reach.view() && each.answeredUs <= nowUs - ASK_GAP_US);
    Question question = open.computeIfAbsent(feed.id, _ -> new Question());
    if (question.endUs == 0) {
      question.view = reach.view();
      question.endUs = nowUs + SILENCE_US;
      question.lacking.add(posts.records.self().name());
    }
    Predicate<String> mayHold =
        member ->
            !question.lacking.contains(member)
                && entitlement.admits(feed, member)
                && reach.isPresent(member);
    if (nowUs >= question.endUs || members.stream().noneMatch(mayHold)) {
      question.answeredUs = Math.min(question.answeredUs, nowUs);
      return false;
    }
    if (nowUs >= question.askUs) {
      question.askUs = nowUs + ASK_GAP_US;
      reach.polls.askHolders(feed.id, firstLacking(feed), mayHold);
    }
    dueUs = Math.min(dueUs, Math.min(question.askUs, question.endUs));
    return true;
  }

  /** A receipt is for what a member has had, which is then no sign that it still has it. */
  private boolean mayBeReplaced(Feed feed) {
    return isKeyed(feed)
        && posts.feeds.of(feed.author.name()).stream()
            .anyMatch(other -> isKeyed(other) && other.header.baseUs() > feed.header.baseUs());
  }

  private static boolean isKeyed(Feed feed) {
    return feed.header.kind() == FeedHeader.Kind.KEYED;
  }

  /** The other holes of a keyed feed may be messages that were replaced. */
  private long firstLacking(Feed feed) {
    long fromSeq = isKeyed(feed) ? feed.extent.lastSeq : 1;
    return feed.had.firstAbsent(
        Math.max(Math.max(fromSeq, feed.expiredSeq + 1), posts.firstToHold(feed)));
  }

  /** Its signature is not checked, since whoever carries it could withhold the message too. */
  void onReceipt(Digest id, Receipt receipt) {
    if (open.get(id) instanceof Question question && posts.feeds.find(id) instanceof Feed feed) {
      Spans more = receipt.stored().copy();
      more.removeAll(feed.had);
      if (more.last() >= firstLacking(feed)) {
        question.endUs = isKeyed(feed) ? question.endUs : posts.records.nowUs() + SILENCE_US;
      } else if (reach.isPresent(receipt.device())) {
        question.lacking.add(receipt.device());
      }
    }
  }

  /** When those that were awaited since this was last asked should be looked at again. */
  long takeDueUs() {
    long nextUs = dueUs;
    dueUs = NEVER;
    return nextUs;
  }
}
