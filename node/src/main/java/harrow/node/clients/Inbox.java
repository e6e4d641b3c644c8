package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Replica;
import harrow.store.Unread;
import harrow.store.kept.Cursor;
import harrow.store.kept.Digest;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one client the kept messages of a group that it was not given live, and that its consumer
 * had not acknowledged when it came (H6). What it gives counts for no other client.
 */
final class Inbox extends PageFeed<PostReader.Page<Cursor>> {
  /** Overflow forgets the oldest, whose acknowledgement is then taken for the true message's. */
  private static final int MAX_UNCHECKED = 16 << 10;

  /** Beyond it, a client knows a replaced message only by its id. */
  private static final int MAX_REPLACEMENTS = 256;

  private final Session session;
  private Unread unread;
  private int counted;
  private boolean doubtsGap;

  /** The marks of the unacknowledged live copies whose signatures could not be checked. */
  private final SequencedMap<MessageId, Digest> unchecked = new LinkedHashMap<>();

  /** What the client has been told since the last read began. */
  private Had told = new Had();

  /** What it was told before that. The store's thread reads this, until a page has come back. */
  private Had handed = new Had();

  /** A stopping node waits for these. */
  private Had unacknowledged = new Had();

  private record Live(long nonce, Post post) {}

  /** By author and key, the latest that has come live while a page was being read. */
  private final Map<List<String>, Live> replacements = new HashMap<>();

  private List<Had.Run> unsavedAtFirst = List.of();
  private boolean isReading;
  private @Nullable Cursor cursor;
  private Event.@Nullable View readIn;

  Inbox(StoreDesk desk, String group, Session session, Had unsaved) {
    super(desk, group);
    this.session = session;
    unread = new Unread(session.consumerIn(group), session.resumedIn(group));
    if (session.resumedIn(group) == null) {
      told.addAll(unsaved);
      unsavedAtFirst = unsaved.runs(Unread.MAX_RUNS);
    }
  }

  void onLive(MessageId id, Post post) {
    if (isReading && !post.body().key().isEmpty() && replacements.size() < MAX_REPLACEMENTS) {
      replacements.merge(
          List.of(id.author(), post.body().key()),
          new Live(id.nonce(), post),
          (was, next) -> was.post.timeUs() > post.timeUs() ? was : next);
    }
    told.add(id);
    unacknowledged.add(id);
  }

  void onUncheckedLive(MessageId id, Post post) {
    Digest mark = Had.markOf(id, post);
    told.addMark(mark);
    unacknowledged.add(id);
    unchecked.put(id, mark);
    if (unchecked.size() > MAX_UNCHECKED) {
      unchecked.pollFirstEntry();
    }
  }

  boolean awaitsAcks() {
    return !unacknowledged.isEmpty() && !session.consumerIn(group).isEmpty();
  }

  /** Returns the mark of the copy that the client means by that id, if that was unchecked. */
  @Nullable Digest takeUnchecked(MessageId id) {
    return unchecked.remove(id);
  }

  void onAcknowledged(MessageId id) {
    unacknowledged.remove(id);
  }

  /** During a change of view, a message of the old one may still be delivered live. */
  @Override
  List<Session> clients() {
    boolean wanted =
        session.hearsKept(group) && isInUse() && !desk.switchboard.awaitsMembership(session, group);
    return wanted && desk.openView(group) != null ? List.of(session) : List.of();
  }

  @Override
  Function<Replica, PostReader.Page<Cursor>> nextPage(long maxBytes) {
    Cursor after = cursor;
    Had more = handed;
    more.addAll(told);
    told = new Had();
    readIn = desk.openView(group);
    replacements.clear();
    isReading = true;
    return replica -> unread.next(replica.kept(), after, more, maxBytes);
  }

  @Override
  long weigh(PostReader.Page<Cursor> page) {
    return Weights.of(page);
  }

  @Override
  boolean onPage(PostReader.Page<Cursor> page) {
    handed = new Had();
    isReading = false;
    tellWhatWasHad();
    // A gap may be for what has come live while the read waited for the disk.
    doubtsGap =
        !doubtsGap
            && !told.isEmpty()
            && page.entries().stream().anyMatch(PostReader.Gap.class::isInstance);
    if (!Objects.equals(readIn, desk.openView(group)) || doubtsGap || clients().isEmpty()) {
      keepToBudget();
      return true;
    }
    for (PostReader.Entry entry : page.entries()) {
      if (entry instanceof PostReader.Message message) {
        if (told.contains(message) || isReplaced(message)) {
          continue;
        }
        told.add(message.id());
        unacknowledged.add(message.id());
      }
      tell(new KeptNotice.Told(entry));
    }
    if (!page.next().equals(cursor) && !session.consumerIn(group).isEmpty()) {
      tell(new KeptNotice.End(page.next()));
    }
    cursor = page.next();
    keepToBudget();
    return !page.last();
  }

  /** It comes before any cursor, with which the client would resume without the consumer's word. */
  private void tellWhatWasHad() {
    List<Had.Run> runs =
        Stream.concat(unsavedAtFirst.stream(), unread.takeHadAtFirst().stream()).toList();
    unsavedAtFirst = List.of();
    if (!runs.isEmpty()
        && session.hearsKept(group)
        && isInUse()
        && !session.consumerIn(group).isEmpty()) {
      tell(new KeptNotice.HadEarlier(runs));
    }
  }

  private boolean isReplaced(PostReader.Message message) {
    Post post = message.post();
    return replacements.get(List.of(message.id().author(), post.body().key())) instanceof Live live
        && live.post.replaces(live.nonce, post, message.id().nonce());
  }

  /** Beyond the budget it goes on as if its client had reconnected, which can only repeat. */
  private void keepToBudget() {
    if (!count(unread.size() + unacknowledged.size()) || !isInUse()) {
      unread =
          new Unread(session.consumerIn(group), cursor == null ? session.resumedIn(group) : cursor);
      unacknowledged = new Had();
      end();
    }
  }

  private boolean isInUse() {
    return session.isConnected() && equals(session.inboxes.get(group));
  }

  /** Gives its share of the budget back. */
  void end() {
    var _ = count(0);
  }

  private boolean count(int feeds) {
    boolean fits = desk.pages.inboxes.exchange(counted, feeds);
    counted = feeds;
    return fits;
  }

  private void tell(KeptNotice.News news) {
    session.tell(new Notice.FromStore(group, new KeptNotice(null, news)));
  }

  @Override
  void onFailure(String reason) {
    // GroupKept tells all clients alike.
  }
}
