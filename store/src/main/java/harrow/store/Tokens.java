package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Hash;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Body;
import harrow.store.kept.Digest;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency tokens of this node's own kept sends in one group (H14). Each has two notes: one
 * is found by the token and names its message, and the other's id sorts by when both are deleted.
 */
public final class Tokens {
  public static final int MAX_BYTES = 256;

  /** A token outlasts its message by this, so that a program which was off overnight is safe. */
  private static final long GRACE_US = 24 * 3600 * SECOND;

  /** Tokens are deleted together at the end of each period, so that few commits serve only that. */
  private static final long PERIOD_US = 60 * SECOND;

  /** The id of a deletion's note is its period, and then so many bits of its token's id. */
  private static final int SPREAD_BITS = 32;

  /** About what both notes take on the disk. An author's tokens have as much room as its posts. */
  private static final int DISK_BYTES = 256;

  /** What a kept send has come to. */
  public sealed interface Sent {}

  /** It has been stored just now, and is to go out live. */
  public record First(LivePost live) implements Sent {}

  /** That message was stored under its token before. */
  public record Repeat(MessageId id, long sentUs) implements Sent {}

  private final Records records;
  private final GroupStorage shelf;
  private final long most;
  private long dueUs;

  /** It is negative until a token is first added, since counting reads them all. */
  private long count = -1;

  Tokens(Records records, Limits limits) {
    this.records = records;
    shelf = records.shelf;
    most = limits.authorKeptBytes() / DISK_BYTES;
    dueUs = firstDueUs();
  }

  public boolean isKnown(String token) {
    return has(NoteKinds.TOKEN, idOf(token));
  }

  /**
   * Has {@code store} store the message unless the token is known, and notes the token in the same
   * transaction. It may throw a {@link Refusal}.
   */
  public Sent once(
      String token, Body body, PostWriter.@Nullable Manifest file, Supplier<LivePost> store) {
    long id = idOf(token);
    Digest content = digestOf(token, body, file);
    if (isKnown(token)) {
      return repeat(id, content);
    }
    count = count < 0 ? shelf.countNotes(NoteKinds.TOKEN) : count;
    if (count >= most) {
      throw new Refusal(
          "this node remembers "
              + most
              + " tokens of "
              + records.group
              + "; wait for some to expire");
    }
    LivePost live = store.get();
    MessageId message = live.id(records.self().name());
    Writer note = new Writer(48);
    content.write(note);
    note.id(message.nonce()).number(message.seq()).number(live.post().sentUs());
    shelf.putNote(NoteKinds.TOKEN, id, note.toBytes());
    deleteAfter(id, records.nowUs() + body.keepS() * SECOND + GRACE_US);
    count++;
    return new First(live);
  }

  private Repeat repeat(long id, Digest content) {
    if (!(shelf.note(NoteKinds.TOKEN, id) instanceof byte[] note)) {
      throw new Refusal(
          "that token has been used, and the disk has damaged the record of its message");
    }
    Reader in = new Reader(note);
    boolean isSame = Digest.read(in).equals(content);
    MessageId message = new MessageId(records.self().name(), in.id(), in.number());
    if (!isSame) {
      throw new Refusal(
          "that token has been used for another payload, key or file, in " + message.text());
    }
    // The first one's commit may have ended in doubt (X11). This one's sync then settles both.
    shelf.putNote(NoteKinds.TOKEN, id, note);
    return new Repeat(message, in.number());
  }

  private void deleteAfter(long token, long untilUs) {
    long period = Math.ceilDiv(untilUs + shelf.posts().epochUs(), PERIOD_US);
    long id = period << SPREAD_BITS | token >>> (Long.SIZE - SPREAD_BITS);
    while (has(NoteKinds.TOKEN_END, id)) {
      id++;
    }
    shelf.putNote(NoteKinds.TOKEN_END, id, new Writer(Long.BYTES).id(token).toBytes());
    dueUs = Math.min(dueUs, dueUsOf(id));
  }

  /** Deletes some that are due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    if (nowUs < dueUs) {
      return dueUs;
    }
    for (long id : shelf.notesFrom(NoteKinds.TOKEN_END, Long.MIN_VALUE, Posts.BATCH_ROWS)) {
      if (dueUsOf(id) > nowUs) {
        break;
      }
      if (shelf.note(NoteKinds.TOKEN_END, id) instanceof byte[] note) {
        shelf.removeNote(NoteKinds.TOKEN, new Reader(note).id());
        count--;
      }
      shelf.removeNote(NoteKinds.TOKEN_END, id);
    }
    dueUs = firstDueUs();
    return Math.max(dueUs, nowUs);
  }

  boolean awaitsExpiry() {
    return dueUs != NEVER;
  }

  private long firstDueUs() {
    List<Long> first = shelf.notesFrom(NoteKinds.TOKEN_END, Long.MIN_VALUE, 1);
    return first.isEmpty() ? NEVER : dueUsOf(first.getFirst());
  }

  private long dueUsOf(long id) {
    return (id >> SPREAD_BITS) * PERIOD_US - shelf.posts().epochUs();
  }

  /** A note that is damaged counts too. */
  private boolean has(int kind, long id) {
    return shelf.notesFrom(kind, id, 1).contains(id);
  }

  private static long idOf(String token) {
    return new Reader(Hash.of("harrow token", token.getBytes(UTF_8))).id();
  }

  /** It covers the token, so of two tokens that share an id the second is refused, and not lost. */
  private static Digest digestOf(String token, Body body, PostWriter.@Nullable Manifest file) {
    Writer out = new Writer(body.payload().bytes().length + 64);
    out.text(token)
        .text(body.key())
        .number(body.payload().text() ? 1 : 0)
        .blob(body.payload().bytes());
    if (file != null) {
      out.text(file.name()).number(file.bytes()).blob(file.sha256());
    }
    return Digest.read(new Reader(Hash.of("harrow token's message", out.toBytes())));
  }
}
