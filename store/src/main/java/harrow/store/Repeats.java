package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Attachment;
import harrow.store.kept.Digest;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the messages that an author has sent again under a token which its lost disk had used
 * (H14). Of two such copies, clients are told only of the one that came here first.
 */
final class Repeats {
  /** A token may be used anew once its author has forgotten it, and each use has a note. */
  private static final int USES = 8;

  /** A further repeat's file serves only that repeat. */
  private static final int MAX_COPIES = 8;

  /** The feed and the number of parts of a repeat's file. */
  private record Copy(Digest feed, int parts) {}

  /**
   * The first message to come here under one use of a token.
   *
   * @param sureUntilUs a {@link Freshness}: until then its author has surely not forgotten the
   *     token
   * @param cameWallUs this node's wall clock when it came
   */
  private record Use(
      MessageId message,
      long timeUs,
      long keepS,
      long sureUntilUs,
      long cameWallUs,
      List<Copy> copies) {}

  /** Overflow, of these or of the uses, notes nothing, which can only let a repeat through. */
  final TokenNotes notes;

  private final Records records;

  Repeats(Records records, Limits limits) {
    this.records = records;
    notes = new TokenNotes(records, NoteKinds.SEEN, NoteKinds.SEEN_END, limits.keptBytes());
  }

  /** Takes a message with a token and no key, and returns whether it repeats another. */
  boolean onMessage(Feed feed, Post post, long leftUs, long freshUntilUs) {
    MessageId message = feed.idOf(post.seq());
    long firstId = firstIdOf(feed, post);
    long id = firstId;
    for (long taken : idsFrom(firstId)) {
      id += taken == id ? 1 : 0;
      if (read(feed, taken) instanceof Use use) {
        if (use.message.equals(message)) {
          return false;
        } else if (isSameUse(post, use)) {
          noteFile(taken, use, post);
          return true;
        }
      }
    }
    if (id - firstId < USES && !notes.isFull()) {
      long sureUs = Tokens.sureUntilUs(freshUntilUs);
      Use first =
          new Use(message, post.timeUs(), post.body().keepS(), sureUs, records.wallUs(), List.of());
      notes.add(id, encode(first), records.nowUs() + leftUs + Tokens.GRACE_US);
    }
    return false;
  }

  /** The files of the messages that repeat that one. */
  List<Attachment> filesFor(Feed feed, Post post) {
    if (post.body().hasToken() && post.body().file() instanceof Attachment own) {
      for (long id : idsFrom(firstIdOf(feed, post))) {
        if (read(feed, id) instanceof Use use && use.message.equals(feed.idOf(post.seq()))) {
          return use.copies.stream()
              .map(it -> new Attachment(own.name(), own.bytes(), own.sha256(), it.feed, it.parts))
              .toList();
        }
      }
    }
    return List.of();
  }

  /**
   * Within one boot this node's uptime shows that, whatever the author's clock says, unless its own
   * says that the machine has stood still. A note outlives its token at a node that was off, so
   * there it goes by the author's times.
   */
  private boolean isSameUse(Post post, Use use) {
    long keepS = use.timeUs < post.timeUs() ? use.keepS : post.body().keepS();
    return surelyLasts(use)
        || Math.abs(post.timeUs() - use.timeUs) < keepS * SECOND + Tokens.GRACE_US;
  }

  private boolean surelyLasts(Use use) {
    return records.nowUs() < use.sureUntilUs && isRecent(use);
  }

  private boolean isRecent(Use use) {
    return records.wallUs() - use.cameWallUs < use.keepS * SECOND + Tokens.GRACE_US;
  }

  /** Whether the wall clock takes a use that came before that message to last still. */
  boolean mayBeRepeat(Feed feed, Post post) {
    return earlierUses(feed, post).values().stream().anyMatch(this::isRecent);
  }

  /** Whether the uptime shows that too. */
  boolean isSurelyRepeat(Feed feed, Post post) {
    return earlierUses(feed, post).values().stream().anyMatch(this::surelyLasts);
  }

  /** A member's uptime shows it. Returns whether the wall clock agrees. */
  boolean confirm(Feed feed, Post post) {
    for (Map.Entry<Long, Use> each : earlierUses(feed, post).entrySet()) {
      if (isRecent(each.getValue())) {
        noteFile(each.getKey(), each.getValue(), post);
        return true;
      }
    }
    return false;
  }

  /** Those whose notes come before its own, by their ids. So no two messages hide each other. */
  private Map<Long, Use> earlierUses(Feed feed, Post post) {
    if (!post.body().hasToken() || !post.body().key().isEmpty()) {
      return Map.of();
    }
    Map<Long, Use> uses = new LinkedHashMap<>();
    for (long id : idsFrom(firstIdOf(feed, post))) {
      if (read(feed, id) instanceof Use use) {
        if (use.message.equals(feed.idOf(post.seq()))) {
          break;
        }
        uses.put(id, use);
      }
    }
    return uses;
  }

  private void noteFile(long id, Use use, Post repeat) {
    if (repeat.body().file() instanceof Attachment file && use.copies.size() < MAX_COPIES) {
      use.copies.add(new Copy(file.feed(), file.parts()));
      records.shelf.putNote(NoteKinds.SEEN, id, encode(use));
    }
  }

  private static long firstIdOf(Feed feed, Post post) {
    Writer whose = new Writer(96).text(feed.author.name()).id(post.body().token());
    return Tokens.digestOf(whose, post.body(), post.body().file()).low() & -USES;
  }

  private List<Long> idsFrom(long firstId) {
    return records.shelf.notesFrom(NoteKinds.SEEN, firstId, USES).stream()
        .filter(id -> (id & -USES) == firstId)
        .toList();
  }

  private byte[] encode(Use use) {
    Writer out = new Writer(48).id(use.message.nonce()).number(use.message.seq());
    out.number(use.timeUs).number(use.keepS).blob(Freshness.save(use.sureUntilUs, records.shelf));
    out.id(use.cameWallUs);
    for (Copy copy : use.copies) {
      copy.feed.write(out);
      out.number(copy.parts);
    }
    return out.toBytes();
  }

  /** Earlier notes end with the time for which the message is kept. */
  private @Nullable Use read(Feed feed, long id) {
    if (!(records.shelf.note(NoteKinds.SEEN, id) instanceof byte[] note)) {
      return null;
    }
    Reader in = new Reader(note);
    Use use =
        new Use(
            new MessageId(feed.author.name(), in.id(), in.number()),
            in.number(),
            in.number(),
            in.remaining() > 0 ? Freshness.load(in.blob(), records.shelf) : Freshness.UNKNOWN,
            in.remaining() > 0 ? in.id() : 0,
            new ArrayList<>());
    while (in.remaining() > 0) {
      use.copies.add(new Copy(Digest.read(in), in.upTo(Attachment.MAX_BYTES)));
    }
    return use;
  }
}
