package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Hash;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Attachment;
import harrow.store.kept.Body;
import harrow.store.kept.Digest;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import harrow.store.kept.Recipients;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency tokens of this device's own kept sends in one group (H14). Each message bears its
 * token's hash, so a disk that fetches one back learns the token too.
 */
public final class Tokens {
  public static final int MAX_BYTES = 256;

  /** A token outlasts its message by this, so that a program which was off overnight is safe. */
  static final long GRACE_US = 24 * 3600 * SECOND;

  /** What a kept send has come to. */
  public sealed interface Sent {}

  /** It has been stored just now, and its token, if it has one, was not known here. */
  public record First(LivePost live, Recall recall) implements Sent {}

  /**
   * That message was stored under its token before.
   *
   * @param mayHaveLapsed whether the wall clock says that the token has run out, which this node
   *     can neither prove nor refute
   * @param isForNobody whether that message was kept for no other device
   */
  public record Repeat(MessageId id, long sentUs, boolean mayHaveLapsed, boolean isForNobody)
      implements Sent {}

  final TokenNotes notes;
  private final Posts posts;
  private final Records records;
  private final Recollection recollection;

  Tokens(Posts posts, Recollection recollection, Limits limits) {
    this.posts = posts;
    this.recollection = recollection;
    records = posts.records;
    notes = new TokenNotes(records, NoteKinds.TOKEN, NoteKinds.TOKEN_END, limits.authorKeptBytes());
  }

  public boolean isKnown(String token) {
    return notes.has(idOf(token));
  }

  /** Whether a send under an unknown token should wait, since the view may yet bring that token. */
  public boolean awaitView() {
    return recollection.isPending();
  }

  /**
   * Has {@code store} store the message unless the token is known, and notes the token in the same
   * transaction. It may throw a {@link Refusal}.
   */
  public Sent once(
      String token,
      Body plain,
      PostWriter.@Nullable Manifest file,
      Function<Body, LivePost> store) {
    Body body = withToken(plain, token);
    if (!notes.has(body.token())) {
      // No recipient could drop its repeat, which would replace the first, and all that came since.
      if (!body.key().isEmpty()) {
        throw new Refusal(
            "a send cannot have both once and key: give state a key, and orders once");
      } else if (notes.isFull()) {
        throw new Refusal(
            "this node remembers %s tokens of %s; wait for some to expire"
                .formatted(notes.most, records.group));
      }
      Recall recall = recollection.recall(posts);
      return new First(store.apply(body), recall);
    }
    return repeat(token, body, file);
  }

  /** A lost disk may have taken the only copy of a repeat's file with it. */
  public boolean lacksFileOf(Repeat repeat) {
    return posts.attachments.lacksFileOf(repeat.id);
  }

  /**
   * A copy that ended before the first would take its file away, or stand in for it too briefly.
   */
  public void requireOutlasts(Repeat repeat, Body copy) {
    long leftUs = new PostReader(posts).held(repeat.id).leftUs(records.nowUs());
    if (copy.keepS() * SECOND < leftUs - SECOND) {
      throw new Refusal(
          "this node lacks the file of %s; to supply it, keep it for at least %d s"
              .formatted(repeat.id.text(), leftUs / SECOND));
    }
  }

  /** Whether a later copy is for some device that the first is not for. */
  public boolean reachesFurther(MessageId copy, Repeat repeat) {
    return !namesFor(repeat.id).containsAll(namesFor(copy));
  }

  private Set<String> namesFor(MessageId id) {
    return posts.feeds.find(id) instanceof Feed feed
            && posts.feeds.entitlement.recipientsOf(feed, id.seq()) instanceof Recipients list
        ? Set.copyOf(list.names())
        : Set.of();
  }

  public static Body withToken(Body plain, String token) {
    return new Body(plain.payload(), plain.keepS(), plain.key(), null, idOf(token));
  }

  /** Until when the token of a message that is fresh until that time has surely not run out. */
  static long sureUntilUs(long freshUntilUs) {
    return Freshness.until(freshUntilUs, GRACE_US);
  }

  private Repeat repeat(String token, Body body, PostWriter.@Nullable Manifest manifest) {
    if (!(records.shelf.note(NoteKinds.TOKEN, body.token()) instanceof byte[] note)) {
      throw new Refusal(
          "that token has been used, and the disk has damaged the record of its message");
    }
    Attachment file =
        manifest == null
            ? null
            : new Attachment(manifest.name(), manifest.bytes(), manifest.sha256(), Digest.NONE, 0);
    Reader in = new Reader(note);
    Digest noted = Digest.read(in);
    MessageId message = new MessageId(records.self().name(), in.id(), in.number());
    // A note from before messages bore their tokens covers the token's text.
    if (!noted.equals(digestOf(new Writer(64).id(body.token()), body, file))
        && !noted.equals(digestOf(new Writer(64).text(token), body, file))) {
      throw new Refusal(
          "that token has been used for another payload, key or file, in " + message.text());
    }
    // The first one's commit may have ended in doubt (X11). This one's sync then settles both.
    records.shelf.putNote(NoteKinds.TOKEN, body.token(), note);
    long sentUs = in.number();
    // Earlier notes end here.
    boolean isFull = in.remaining() > 0;
    long keepS = isFull ? in.number() : body.keepS();
    long sureUs = isFull ? Freshness.load(in.blob(), records.shelf) : Freshness.UNKNOWN;
    boolean wasForNobody = isFull && in.flag();
    return new Repeat(
        message,
        sentUs,
        records.nowUs() >= sureUs && records.wallUs() >= sentUs + keepS * SECOND + GRACE_US,
        posts.feeds.find(message) instanceof Feed feed
                && (!isFull || posts.find(feed, message.seq()) != null)
            ? isForNobody(feed, message.seq())
            : wasForNobody);
  }

  /** A message can gain recipients for as long as it lasts (H11). */
  private boolean isForNobody(Feed feed, long seq) {
    return posts.feeds.entitlement.recipientsOf(feed, seq) instanceof Recipients list
        && list.names().stream().allMatch(records.self().name()::equals);
  }

  /** A message of this device that bears a token has been sent just now, or fetched back. */
  void onOwn(Feed feed, Post post, long leftUs, long freshUntilUs) {
    Body body = post.body();
    if (notes.has(body.token())) {
      return;
    }
    long keptUs = feed.inFlight.contains(post.seq()) ? body.keepS() * SECOND : leftUs;
    Writer note = new Writer(64);
    digestOf(new Writer(64).id(body.token()), body, body.file()).write(note);
    note.id(feed.header.nonce()).number(post.seq()).number(post.sentUs()).number(body.keepS());
    note.blob(Freshness.save(sureUntilUs(freshUntilUs), records.shelf));
    note.flag(isForNobody(feed, post.seq()));
    notes.add(body.token(), note.toBytes(), records.nowUs() + keptUs + GRACE_US);
  }

  private static long idOf(String token) {
    return new Reader(Hash.of("harrow token", token.getBytes(UTF_8))).id();
  }

  /** The hash of what is written so far, and of all that a repeat must have the same. */
  static Digest digestOf(Writer out, Body body, @Nullable Attachment file) {
    out.text(body.key()).number(body.payload().text() ? 1 : 0).blob(body.payload().bytes());
    if (file != null) {
      out.text(file.name()).number(file.bytes()).blob(file.sha256());
    }
    return Digest.read(new Reader(Hash.of("harrow token's message", out.toBytes())));
  }
}
