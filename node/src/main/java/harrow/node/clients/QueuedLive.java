package harrow.node.clients;

import harrow.protocol.kept.MessageId;
import java.util.ArrayList;
import java.util.List;

/**
 * The live kept messages that have been queued for a group's clients, and have yet to leave the
 * node. The disk has them as unread meanwhile, so that a kill does not lose them (H6).
 */
final class QueuedLive {
  /** Twice what a client's buffer holds, so at overflow the older half has left the node. */
  private static final int MAX_MESSAGES = 128 << 10;

  private final StoreDesk desk;
  private final String group;
  private final List<MessageId> queued = new ArrayList<>();

  QueuedLive(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  void add(MessageId id) {
    queued.add(id);
    desk.wake();
  }

  boolean isEmpty() {
    return queued.isEmpty();
  }

  /** It runs when the clients' sockets have been written, and before they are told more. */
  void review() {
    if (queued.isEmpty()) {
      return;
    }
    List<Session> clients = desk.switchboard.hearersOfKept(group);
    // A client that leaves, or whose node stops, is still given all that was queued for it.
    if (clients.isEmpty()
        || desk.isStopping()
        || clients.stream().anyMatch(client -> client.backlogBytes() == 0)) {
      release(queued.size());
    } else if (queued.size() > MAX_MESSAGES) {
      release(queued.size() / 2);
    }
  }

  private void release(int count) {
    List<MessageId> ids = List.copyOf(queued.subList(0, count));
    queued.subList(0, count).clear();
    desk.jobs.tell(group, replica -> replica.kept().reader().mark(ids, false));
  }
}
