package harrow.web.talk;

import harrow.web.people.Person;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Sees that no line is sent twice, however often a page hands it in. A line that this run cannot
 * prove to be new is not sent: its author is told so, still has it, and decides. That needs no
 * disk, so an old or empty one cannot fool it. See journal/web-page.md.
 */
final class Posts {
  /** Overflow forgets the oldest, and puts in doubt every line that was first tried before it. */
  static final int MOST_REMEMBERED = 20_000;

  private record Name(String author, String id) {}

  private record Taken(Post post, long revision) {}

  private final Feed feed;
  private final SequencedMap<Name, Taken> taken = new LinkedHashMap<>();
  private long forgottenRevision;

  Posts(Feed feed) {
    this.feed = feed;
  }

  boolean has(Person author, Typed typed) {
    return taken.containsKey(new Name(author.identity(), typed.id()));
  }

  /** Notes a line that it does not have. Returns it if it is sure never to have been sent. */
  Optional<Post> take(Person author, Typed typed) {
    Post post = new Post(author, typed.id(), typed.group());
    boolean isNew = typed.run().equals(feed.run()) && typed.since() >= forgottenRevision;
    if (!isNew) {
      post.fate = Fate.FORGOTTEN;
    }
    feed.publish(post);
    taken.put(new Name(author.identity(), typed.id()), new Taken(post, feed.revision()));
    if (taken.size() > MOST_REMEMBERED) {
      Taken oldest = taken.pollFirstEntry().getValue();
      forgottenRevision = oldest.revision();
      feed.remove(oldest.post());
    }
    return isNew ? Optional.of(post) : Optional.empty();
  }

  void changed(Post post) {
    if (taken.get(new Name(post.author.identity(), post.id)) instanceof Taken held
        && held.post().equals(post)) {
      feed.publish(post);
    }
  }
}
