package harrow.web.talk;

import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.web.people.Person;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** Follows the lines typed for one group, from the node's taking them to their outcomes. */
final class Sending {
  /** So that one phone cannot fill the client's window. Further lines wait on the phone. */
  private static final int MOST_OPEN_EACH = 32;

  private final Posts posts;
  private final Transcript transcript;
  private final Set<Post> open = new HashSet<>();

  /** Plain sends that the node has yet to deliver here. */
  private final Map<Post, Payload> unheard = new LinkedHashMap<>();

  /** Kept sends that the node has yet to tell of, by their ids. Overflow forgets the oldest. */
  private final SequencedMap<String, Post> untold = new LinkedHashMap<>();

  /** Outcomes that are not shown until the node has said who is missing. */
  private final Map<Post, Outcome> ended = new LinkedHashMap<>();

  Sending(Posts posts, Transcript transcript) {
    this.posts = posts;
    this.transcript = transcript;
  }

  /** Urgent lines may go further, so that they never wait behind the others. */
  boolean hasRoomFor(Person author, boolean urgent) {
    long count = open.stream().filter(post -> post.author.equals(author)).count();
    return count < (urgent ? 2 : 1) * MOST_OPEN_EACH;
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  void began(Post post) {
    open.add(post);
  }

  void expect(Post post, Payload payload) {
    unheard.put(post, payload);
  }

  /** Other programs send under the node's name too, so a plain line is known by what it says. */
  void recognise(Payload payload, Entry line) {
    for (var each : unheard.entrySet()) {
      if (each.getValue().equals(payload)) {
        place(each.getKey(), line);
        unheard.remove(each.getKey());
        return;
      }
    }
  }

  void kept(Post post, String id) {
    untold.put(id, post);
    if (untold.size() > Posts.MOST_REMEMBERED) {
      untold.pollFirstEntry();
    }
    if (transcript.find(id) instanceof Entry line) {
      recogniseKept(line);
    }
  }

  void recogniseKept(Entry line) {
    if (untold.remove(line.key) instanceof Post post) {
      post.isKept = true;
      place(post, line);
    }
  }

  private void place(Post post, Entry line) {
    post.lineKey = line.key;
    show(post);
  }

  private void show(Post post) {
    if (post.lineKey != null && transcript.find(post.lineKey) instanceof Entry line) {
      line.fields.putPOJO("fate", post.fate);
      if (post.notKeptBecause != null) {
        line.fields.put("notKept", post.notKeptBecause);
      }
      transcript.changed(line);
    }
    posts.changed(post);
  }

  void ended(Post post, Outcome outcome) {
    unheard.remove(post);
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
      show(post);
    });
    ended.clear();
  }
}
