package harrow.web.talk;

import harrow.client.Absence;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.web.people.Person;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** Follows the lines typed for one group, from the node's taking them to their outcomes. */
final class Sending {
  /** So that one phone cannot fill the client's window. Further lines wait on the phone. */
  private static final int MOST_OPEN_EACH = 32;

  /** An outcome may name a view that has been replaced. Of one that is older, nothing is sure. */
  private static final int MOST_VIEWS = 16;

  /** Who was missing from a line's view: all whom the node has named since its outcome. */
  private record Reach(Post post, Outcome.Confirmed outcome, List<String> away, boolean complete) {
    Reach correctedBy(Absence absence) {
      List<String> all =
          Set.copyOf(away).containsAll(absence.missing())
              ? away
              : Stream.concat(away.stream(), absence.missing().stream()).distinct().toList();
      return new Reach(post, outcome, all, complete || absence.complete());
    }
  }

  private final Posts posts;
  private final Transcript transcript;
  private final Set<Post> open = new HashSet<>();

  /** Plain sends that the node has yet to deliver here. */
  private final Map<Post, Payload> unheard = new LinkedHashMap<>();

  /** Kept sends that the node has yet to tell of, by their ids. Overflow forgets the oldest. */
  private final SequencedMap<String, Post> untold = new LinkedHashMap<>();

  private final SequencedMap<String, Absence> absenceByView = new LinkedHashMap<>();

  /** Of the latest view, which the node may yet correct. Overflow forgets the oldest. */
  private final Deque<Reach> correctable = new ArrayDeque<>();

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

  private void show(Post post, Fate fate) {
    if (!fate.equals(post.fate)) {
      post.fate = fate;
      show(post);
    }
  }

  void ended(Post post, Outcome outcome) {
    unheard.remove(post);
    open.remove(post);
    if (outcome instanceof Outcome.Confirmed sent
        && absenceByView.get(sent.view()) instanceof Absence absence) {
      settle(new Reach(post, sent, absence.missing(), absence.complete()));
    } else {
      show(post, Fate.of(outcome, List.of(), false));
    }
  }

  /** Takes the node's word on who is missing from its latest view. */
  void learn(Absence absence) {
    if (absence.equals(absenceByView.put(absence.view(), absence))) {
      return;
    }
    if (absenceByView.size() > MOST_VIEWS) {
      absenceByView.pollFirstEntry();
    }
    List<Reach> earlier = List.copyOf(correctable);
    correctable.clear();
    earlier.stream()
        .filter(reach -> reach.outcome.view().equals(absence.view()))
        .forEach(reach -> settle(reach.correctedBy(absence)));
  }

  private void settle(Reach reach) {
    correctable.add(reach);
    if (correctable.size() > Posts.MOST_REMEMBERED) {
      correctable.removeFirst();
    }
    show(reach.post, Fate.of(reach.outcome, reach.away, reach.complete));
  }
}
