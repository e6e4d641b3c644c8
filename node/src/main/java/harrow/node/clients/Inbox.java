package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.kept.Cursor;
import harrow.protocol.kept.Digest;
import harrow.protocol.kept.MessageId;
import harrow.protocol.kept.Post;
import harrow.protocol.store.Had;
import harrow.protocol.store.PostReader;
import harrow.protocol.store.Replica;
import harrow.protocol.store.Unread;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives one client the kept messages of a group that it was not given live, and that its consumer
 * had not acknowledged when it came (H6). What it gives counts for no other client.
 */
final class Inbox extends PageFeed<PostReader.Page<Cursor>> {
  /** Overflow forgets the oldest, whose acknowledgement is then taken for the true message's. */
  private static final int MAX_UNCHECKED = 16 << 10;

  private final Session session;
  private final Unread unread;

  /** The marks of the unacknowledged live copies whose signatures could not be checked. */
  private final SequencedMap<MessageId, Digest> unchecked = new LinkedHashMap<>();

  /** What the client has been told since the last read began. */
  private Had told = new Had();

  /** What it was told before that. The store's thread reads this, until a page has come back. */
  private Had handed = new Had();

  private @Nullable Cursor cursor;
  private Event.@Nullable View readIn;

  Inbox(StoreDesk desk, String group, Session session, Had unsaved) {
    super(desk, group);
    this.session = session;
    unread = new Unread(session.consumerIn(group), session.resumedIn(group));
    if (session.resumedIn(group) == null) {
      told.addAll(unsaved);
    }
  }

  void onLive(MessageId id) {
    told.add(id);
  }

  void onUncheckedLive(MessageId id, Post post) {
    Digest mark = Had.markOf(id, post);
    told.addMark(mark);
    unchecked.put(id, mark);
    if (unchecked.size() > MAX_UNCHECKED) {
      unchecked.pollFirstEntry();
    }
  }

  /** Returns the mark of the copy that the client means by that id, if that was unchecked. */
  @Nullable Digest takeUnchecked(MessageId id) {
    return unchecked.remove(id);
  }

  /** During a change of view, a message of the old one may still be delivered live. */
  @Override
  List<Session> clients() {
    boolean wanted = session.hearsKept(group) && equals(session.inboxes.get(group));
    return wanted && desk.openView(group) != null ? List.of(session) : List.of();
  }

  @Override
  Function<Replica, PostReader.Page<Cursor>> nextPage(long maxBytes) {
    Cursor after = cursor;
    Had more = handed;
    more.addAll(told);
    told = new Had();
    readIn = desk.openView(group);
    return replica -> unread.next(replica.kept(), after, more, maxBytes);
  }

  @Override
  long weigh(PostReader.Page<Cursor> page) {
    return Weights.of(page);
  }

  @Override
  boolean onPage(PostReader.Page<Cursor> page) {
    handed = new Had();
    if (!Objects.equals(readIn, desk.openView(group)) || clients().isEmpty()) {
      return true;
    }
    for (PostReader.Entry entry : page.entries()) {
      if (entry instanceof PostReader.Message message) {
        if (told.contains(message)) {
          continue;
        }
        told.add(message.id());
      }
      tell(new KeptNotice.Told(entry));
    }
    if (!page.next().equals(cursor) && !session.consumerIn(group).isEmpty()) {
      tell(new KeptNotice.End(page.next()));
    }
    cursor = page.next();
    return !page.last();
  }

  private void tell(KeptNotice.News news) {
    session.tell(new Notice.FromStore(group, new KeptNotice(null, news)));
  }

  @Override
  void onFailure(String reason) {
    // GroupKept tells all clients alike.
  }
}
