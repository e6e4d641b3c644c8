package harrow.web.talk;

import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.web.people.Person;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Follows the lines typed for one group, from the node's taking them to their outcomes. */
final class Sending {
  /** So that one phone cannot fill the client's window. Further lines wait on the phone. */
  private static final int MOST_OPEN_EACH = 32;

  private final Posts posts;
  private final Transcript transcript;
  private final Map<Post, Payload> open = new LinkedHashMap<>();

  /** Outcomes that are not shown until the node has said who is missing. */
  private final Map<Post, Outcome> ended = new LinkedHashMap<>();

  Sending(Posts posts, Transcript transcript) {
    this.posts = posts;
    this.transcript = transcript;
  }

  /** Urgent lines may go further, so that they never wait behind the others. */
  boolean hasRoomFor(Person author, boolean urgent) {
    long count = open.keySet().stream().filter(post -> post.author.equals(author)).count();
    return count < (urgent ? 2 : 1) * MOST_OPEN_EACH;
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  void began(Post post, Payload payload) {
    open.put(post, payload);
  }

  /** Other programs send under the node's name too, so a line is known by what it says. */
  void recognise(Payload payload, Entry line) {
    for (var each : open.entrySet()) {
      Post post = each.getKey();
      if (post.lineKey == null && !ended.containsKey(post) && each.getValue().equals(payload)) {
        post.lineKey = line.key;
        line.fields.putPOJO("fate", post.fate);
        posts.changed(post);
        return;
      }
    }
  }

  void ended(Post post, Outcome outcome) {
    ended.put(post, outcome);
  }

  /** Shows the outcomes that have come, by what the node has said since. */
  void settle(Presence presence) {
    if (ended.isEmpty()) {
      return;
    }
    Set<String> everyone = presence.everyone();
    ended.forEach((post, outcome) -> {
      open.remove(post);
      post.fate = Fate.of(outcome, everyone, presence.isComplete());
      if (post.lineKey != null && transcript.find(post.lineKey) instanceof Entry line) {
        line.fields.putPOJO("fate", post.fate);
        transcript.changed(line);
      }
      posts.changed(post);
    });
    ended.clear();
  }
}
