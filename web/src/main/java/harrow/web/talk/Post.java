package harrow.web.talk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.web.people.Person;
import org.jspecify.annotations.Nullable;

/** A line that this run has taken from a page. Only its author is told of it until it is heard. */
final class Post implements Item {
  final Person author;
  final String id;
  final String group;
  Fate fate = Fate.SENDING;

  /** Its place in the transcript, once the node has delivered it. */
  @Nullable String lineKey;

  /** Whether it is on the node's disk. */
  boolean isKept;

  @Nullable String notKeptBecause;

  Post(Person author, String id, String group) {
    this.author = author;
    this.id = id;
    this.group = group;
  }

  @Override
  public boolean isFor(Person person) {
    return person.identity().equals(author.identity()) && person.mayUse(group);
  }

  @Override
  public void describe(ObjectNode json) {
    json.put("type", "post")
        .put("id", id)
        .put("line", lineKey)
        .put("kept", isKept)
        .putPOJO("fate", fate);
  }
}
