package harrow.web.talk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.web.people.Person;
import java.util.Locale;

/** Whether the node is there. Unless it is, pages show nothing that it said as still true. */
final class NodeState implements Item {
  enum Health {
    UP,
    /** Its socket is open, and it does not answer. */
    SILENT,
    DOWN,
    REVOKED,
    /** The web server itself is ending. */
    STOPPING
  }

  private final Feed feed;
  private Health health = Health.UP;

  NodeState(Feed feed) {
    this.feed = feed;
    feed.publish(this);
  }

  Health health() {
    return health;
  }

  void become(Health next) {
    if (next != health && health != Health.STOPPING) {
      health = next;
      feed.publish(this);
    }
  }

  @Override
  public boolean isFor(Person person) {
    return true;
  }

  @Override
  public void describe(ObjectNode json) {
    json.put("type", "node").put("health", health.name().toLowerCase(Locale.ROOT));
  }
}
