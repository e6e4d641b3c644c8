package harrow.node.clients;

import harrow.store.kept.MessageId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Finds the live messages that a sound disk will never hold, because they are for other devices or
 * beyond the group's bounds. Followers would wait for those in vain.
 */
final class Unstored {
  /** Overflow forgets the oldest. */
  private static final int MAX_FEEDS = 1024;

  private final StoreDesk desk;
  private final String group;
  private final Consumer<KeptNotice.News> followers;

  /** The last live message of each feed, under the id of its number 0, until its fate is known. */
  private final SequencedMap<MessageId, MessageId> doubtful = new LinkedHashMap<>();

  private boolean stale;
  private boolean asking;

  Unstored(StoreDesk desk, String group, Consumer<KeptNotice.News> followers) {
    this.desk = desk;
    this.group = group;
    this.followers = followers;
  }

  void onLive(MessageId id) {
    doubtful.put(feedOf(id), id);
    if (doubtful.size() > MAX_FEEDS) {
      doubtful.pollFirstEntry();
    }
    stale = true;
    desk.wake();
  }

  void onChanged() {
    stale = true;
  }

  void advance() {
    if (asking || !stale || doubtful.isEmpty()) {
      return;
    }
    asking = true;
    stale = false;
    List<MessageId> ids = List.copyOf(doubtful.values());
    desk.store.read(
        replicas -> ids.stream().map(replicas.of(group).kept().reader()::willHold).toList(),
        answer -> {
          asking = false;
          desk.wake();
          // Followers hear of a failed disk anyway.
          answer.match(fates -> settle(ids, fates), _ -> {});
        });
  }

  private void settle(List<MessageId> ids, List<Optional<Boolean>> willHold) {
    for (int i = 0; i < ids.size(); i++) {
      MessageId id = ids.get(i);
      if (willHold.get(i).isPresent()) {
        doubtful.remove(feedOf(id), id);
      }
      if (!willHold.get(i).orElse(true)) {
        followers.accept(new KeptNotice.LiveOnly(id));
      }
    }
  }

  private static MessageId feedOf(MessageId id) {
    return new MessageId(id.author(), id.nonce(), 0);
  }
}
