package harrow.store;

import harrow.store.kept.FeedHeader;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The keyed feeds that this run has begun, in any group (H1). Only memory can know them, since the
 * store's file may be lost under a running node.
 */
final class BegunFeeds {
  /** Overflow forgets the oldest, whose messages may then stay in conflict with later ones. */
  private static final int MAX_FEEDS = 16 << 10;

  private final SequencedSet<Long> nonces = new LinkedHashSet<>();

  void add(FeedHeader header) {
    if (header.kind() == FeedHeader.Kind.KEYED
        && nonces.add(header.nonce())
        && nonces.size() > MAX_FEEDS) {
      nonces.removeFirst();
    }
  }

  boolean contains(FeedHeader header) {
    return nonces.contains(header.nonce());
  }
}
