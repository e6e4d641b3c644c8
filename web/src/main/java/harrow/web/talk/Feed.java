package harrow.web.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.web.people.Person;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * All items, in the order in which they last changed. Each change takes the next revision. A phone
 * needs no queue here, only the revision that it has read up to, however slow or long asleep it is.
 */
public final class Feed {
  private record Published(Item item, byte[] line) {}

  private final String run = UUID.randomUUID().toString();
  private final NavigableMap<Long, Published> byRevision = new TreeMap<>();
  private final Map<Item, Long> revisions = new HashMap<>();
  private final Runnable changed;
  private long revision;

  public Feed(Runnable changed) {
    this.changed = changed;
  }

  /** Names this run of the server. Revisions of another run mean nothing. */
  public String run() {
    return run;
  }

  public long revision() {
    return revision;
  }

  /**
   * Writes what has changed since a revision, as lines of JSON, until about so many bytes are
   * written. Returns the revision from which to go on.
   */
  public long read(long after, Person reader, int enoughBytes, ByteArrayOutputStream out) {
    for (var next : byRevision.tailMap(after, false).entrySet()) {
      if (next.getValue().item().isFor(reader)) {
        out.writeBytes(next.getValue().line());
        if (out.size() >= enoughBytes) {
          return next.getKey();
        }
      }
    }
    return revision;
  }

  /** Adds an item, or tells of its change. Returns its size in bytes. */
  int publish(Item item) {
    remove(item);
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    item.describe(json);
    byte[] line = (json.put("rev", ++revision) + "\n").getBytes(UTF_8);
    byRevision.put(revision, new Published(item, line));
    revisions.put(item, revision);
    changed.run();
    return line.length;
  }

  void remove(Item item) {
    if (revisions.remove(item) instanceof Long last) {
      byRevision.remove(last);
    }
  }
}
