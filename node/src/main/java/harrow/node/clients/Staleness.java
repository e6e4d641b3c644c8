package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;

import harrow.store.PostReader;
import harrow.store.Replica;

/**
 * A page is told later than it was read, and under the clock of its telling. So whatever it says is
 * surely left of a life must be less by as long as the read can have been under way.
 */
final class Staleness {
  private Staleness() {}

  static void deduct(Object page, long waitedUs) {
    switch (page) {
      case PostReader.Page<?> kept ->
          kept.entries()
              .replaceAll(it -> it instanceof PostReader.Message one ? less(one, waitedUs) : it);
      case Replica.Page values -> values.values().replaceAll(it -> less(it, waitedUs));
      default -> {}
    }
  }

  private static PostReader.Message less(PostReader.Message message, long waitedUs) {
    return new PostReader.Message(
        message.id(),
        message.post(),
        message.proved(),
        message.late(),
        message.receivedUs(),
        message.leftUs(),
        Math.max(0, message.freshUs() - waitedUs),
        message.conflicts(),
        message.unordered(),
        message.cursor());
  }

  private static Replica.Value less(Replica.Value value, long waitedUs) {
    return value.freshMs() == 0 && value.conflicts().isEmpty()
        ? value
        : new Replica.Value(
            value.record(),
            value.author(),
            value.ageMs(),
            Math.max(0, value.freshMs() - Math.ceilDiv(waitedUs, MS)),
            value.dropped(),
            value.conflicts().stream().map(it -> less(it, waitedUs)).toList());
  }
}
