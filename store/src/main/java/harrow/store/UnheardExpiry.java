package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a message of this node's own has expired that no other device is known to have had,
 * and none has been met since. Its recipients' gap then depends on this node alone (H5).
 */
final class UnheardExpiry {
  /** A member that has given this node all has mostly taken its word within this time. */
  private static final long HANDOVER_US = 10 * SECOND;

  private final Posts posts;
  private final Reach reach;

  /** The key of the last such feed. */
  private @Nullable Long feedKey;

  private @Nullable Barrier meeting;
  private List<String> met = List.of();
  private long heardUs = NEVER;
  private boolean changed;

  UnheardExpiry(Posts posts, Reach reach) {
    this.posts = posts;
    this.reach = reach;
    if (posts.records.shelf.note(NoteKinds.UNHEARD_EXPIRY, 0) instanceof byte[] note) {
      feedKey = new Reader(note).id();
    }
  }

  boolean isThere() {
    return feedKey != null;
  }

  void onExpired(Feed feed) {
    changed |= feedKey == null || feedKey != feed.key();
    feedKey = feed.key();
    meeting = null;
    heardUs = NEVER;
  }

  /** Returns when to look again. */
  long advance() {
    if (feedKey == null) {
      return NEVER;
    }
    long nowUs = posts.records.nowUs();
    heardUs = met.stream().anyMatch(reach::isPresent) ? heardUs : NEVER;
    if (nowUs >= heardUs
        || !(posts.feeds.find(feedKey) instanceof Feed feed)
        || feed.isDormant(nowUs)) {
      feedKey = null;
      changed = true;
      return NEVER;
    }
    meeting = meeting == null ? reach.barrier() : meeting;
    if (heardUs == NEVER && meeting.hasPassed()) {
      Entitlement entitlement = posts.feeds.entitlement;
      met =
          meeting.givers().stream()
              .filter(entitlement.belonging().generations()::containsKey)
              .filter(member -> reach.isPresent(member) && entitlement.admits(feed, member))
              .toList();
      heardUs = met.isEmpty() ? NEVER : nowUs + HANDOVER_US;
      meeting = null;
    }
    return heardUs;
  }

  /** Returns whether anything had changed. */
  boolean save() {
    if (changed && feedKey == null) {
      posts.records.shelf.removeNote(NoteKinds.UNHEARD_EXPIRY, 0);
    } else if (changed && feedKey != null) {
      posts.records.shelf.putNote(NoteKinds.UNHEARD_EXPIRY, 0, new Writer(8).id(feedKey).toBytes());
    }
    boolean any = changed;
    changed = false;
    return any;
  }
}
