package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Body;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;

/**
 * Finds the messages that an author has sent again under a token which its lost disk had used
 * (H14). Of two such copies, clients are told only of the one that came here first.
 */
final class Repeats {
  /** A token may be used anew once its author has forgotten it, and each use has a note. */
  private static final int USES = 8;

  /** Overflow, of these or of the uses, notes nothing, which can only let a repeat through. */
  final TokenNotes notes;

  private final Posts posts;
  private final Records records;

  Repeats(Posts posts, Limits limits) {
    this.posts = posts;
    records = posts.records;
    notes = new TokenNotes(records, NoteKinds.SEEN, NoteKinds.SEEN_END, limits.keptBytes());
  }

  /** Takes a message with a token and no key, and returns whether it repeats another. */
  boolean onMessage(Feed feed, Post post, long leftUs) {
    Body body = post.body();
    Writer whose = new Writer(96).text(feed.author.name()).id(body.token());
    long firstId = Tokens.digestOf(whose, body, body.file()).low() & -USES;
    long id = firstId;
    for (long taken : records.shelf.notesFrom(NoteKinds.SEEN, firstId, USES)) {
      id += taken == id ? 1 : 0;
      if ((taken & -USES) == firstId
          && records.shelf.note(NoteKinds.SEEN, taken) instanceof byte[] note) {
        Reader in = new Reader(note);
        MessageId other = new MessageId(feed.author.name(), in.id(), in.number());
        if (other.equals(feed.idOf(post.seq()))) {
          return false;
        } else if (isSameUse(post, in.number(), in.number()) && !posts.lacksFileOf(other)) {
          return true;
        }
      }
    }
    if (id - firstId < USES && !notes.isFull()) {
      Writer note = new Writer(32).id(feed.header.nonce()).number(post.seq());
      note.number(post.timeUs()).number(body.keepS());
      notes.add(id, note.toBytes(), records.nowUs() + leftUs + Tokens.GRACE_US);
    }
    return false;
  }

  /** It goes by the author's times, since a note outlives its token at a node that was off. */
  private static boolean isSameUse(Post post, long otherUs, long otherKeepS) {
    long keepS = otherUs < post.timeUs() ? otherKeepS : post.body().keepS();
    return Math.abs(post.timeUs() - otherUs) < keepS * SECOND + Tokens.GRACE_US;
  }
}
