package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Payload;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Lineage;
import harrow.store.kept.Lineage.Ref;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of an author's kept messages with one key stand (H1). One falls only to a message
 * or a tombstone that names it, so no clock decides, and two that are unrelated both stand. The
 * conflict lasts for as long as either does, even where the other is not held.
 *
 * <p>A tombstone has the form of a claim without a claimant, so that it is carried and never shown.
 * Its name is a hash, so it also {@linkplain #refsIn names messages}.
 */
final class Keys {
  /** The name of every tombstone begins with it. */
  static final String PREFIX = "kept ";

  /** A stolen author's tombstones may name each other. Beyond so many, a conflict stands. */
  private static final int MAX_HEIRS = 16;

  /** Each hour, those beyond this are forgotten, the oldest first. */
  private static final int MAX_EXPIRED = 16 << 10;

  /** This node's last message with a key, once that has expired, and all that it stood for. */
  private record Expired(long timeUs, long feed, List<Ref> names) {}

  private final Records records;
  private final Feeds feeds;
  private final BegunFeeds begun;
  private boolean hasNews;

  Keys(Records records, Feeds feeds, BegunFeeds begun) {
    this.begun = begun;
    this.records = records;
    this.feeds = feeds;
  }

  static String of(Feed feed, Post post) {
    return feed.header.kind() == FeedHeader.Kind.KEYED ? post.body().key() : "";
  }

  /** A device that has taken over a name replaces all of its predecessor's. */
  static boolean replaces(Feed feed, Post post, Feed itsFeed, Post other) {
    int succession = succession(feed.author, itsFeed.author);
    return succession == 0
        ? post.replaces(feed.header.nonce(), other, itsFeed.header.nonce())
        : succession > 0;
  }

  /**
   * Credentials with the same key are one device's, which a restore can take back to the earlier.
   */
  static int succession(Credential one, Credential other) {
    return one.hasKeysOf(other) ? 0 : Integer.compare(one.block(), other.block());
  }

  static boolean isTombstone(Content content) {
    return content.kind() == RecordKind.CLAIM && content.claimant().isEmpty();
  }

  /** The messages of that author with that key which have rows, buried or not. */
  List<HeldPost> held(String author, String key) {
    List<HeldPost> held = new ArrayList<>(1);
    for (PostStorage.Row row : records.shelf.posts().withKey(author, key)) {
      if (feeds.find(row.feed()) instanceof Feed feed) {
        held.add(HeldPost.of(feed, row));
      }
    }
    return held;
  }

  /** The others with its key that may be later than it, whether or not they are held here. */
  List<MessageId> conflictsOf(Feed feed, Post post) {
    if (of(feed, post).isEmpty()) {
      return List.of();
    }
    String author = feed.author.name();
    List<Ref> rivals = new ArrayList<>();
    heldBeside(feed, post).forEach(other -> rivals.add(refOf(other.feed(), other.post())));
    String scope = rivalScope(feed, post);
    if (records.shelf.note(NoteKinds.EXPIRED_RIVAL, idOf(author, scope, post.body().key()))
        instanceof byte[] note) {
      rivals.add(Ref.read(new Reader(note)));
    }
    if (tombstone(feed.author, nameOf(author, scope, post.body().key())) instanceof Held word) {
      refsIn(word.record().content()).stream().limit(1).forEach(rivals::add);
    }
    return rivals.stream()
        .flatMap(ref -> Stream.ofNullable(heirOf(feed.author, ref, post.body().key())))
        .filter(ref -> !covers(namesOf(feed, post), ref))
        .distinct()
        .map(ref -> ref.of(author))
        .toList();
  }

  /** That message or, if it is buried, the one that its tombstone gives in its place. */
  private @Nullable Ref heirOf(Credential author, Ref first, String key) {
    Ref ref = first;
    for (int left = MAX_HEIRS; left > 0 && ref != null && isBuried(author, ref, key); left--) {
      ref =
          tombstone(author, burialOf(author, ref, key)) instanceof Held held
              ? refsIn(held.record().content()).stream().skip(1).findFirst().orElse(null)
              : null;
    }
    return ref;
  }

  private List<HeldPost> heldBeside(Feed feed, Post post) {
    return held(feed.author.name(), post.body().key()).stream()
        .filter(other -> !other.feed().equals(feed) && !isBuried(other.feed(), other.post()))
        .toList();
  }

  private static String rivalScope(Feed feed, Post post) {
    return "rival " + feed.header.nonce() + "." + post.seq();
  }

  static Ref refOf(Feed feed, Post post) {
    return new Ref(feed.header.nonce(), post.seq());
  }

  private static byte[] encode(Ref ref) {
    Writer out = new Writer(16);
    ref.write(out);
    return out.toBytes();
  }

  /**
   * Returns what this node's next message in that feed is to name. It signs tombstones for what
   * there is no room to name, for what would outlast that message, and for what a device may hold
   * that will not be given it.
   */
  List<Ref> replace(Feed feed, String key, long untilUs) {
    Map<Long, Ref> names = new LinkedHashMap<>();
    List<HeldPost> held = held(feed.author.name(), key);
    Ref next = new Ref(feed.header.nonce(), feed.extent.lastSeq + 1);
    for (HeldPost each : held) {
      names.merge(each.feed().header.nonce(), refOf(each.feed(), each.post()), Keys::later);
      namesOf(each.feed(), each.post()).forEach(ref -> names.merge(ref.nonce(), ref, Keys::later));
      if (each.row().dueUs() > untilUs || feeds.entitlement.dropsAny(each.feed(), feed)) {
        bury(each.feed(), each.post(), next, each.row().dueUs());
      }
    }
    if (expired(key) instanceof Expired last) {
      last.names.forEach(ref -> names.merge(ref.nonce(), ref, Keys::later));
    }
    names.remove(feed.header.nonce());
    List<Ref> all = List.copyOf(names.values());
    int named = Math.min(all.size(), Lineage.MAX_REPLACED);
    for (Ref ref : all.subList(named, all.size())) {
      held.stream()
          .filter(each -> mayBeHeld(ref, each.post().body().keepS()))
          .forEach(each -> bury(ref, key, next, each.row().dueUs()));
    }
    return all.subList(0, named);
  }

  static Ref later(Ref one, Ref other) {
    return one.seq() >= other.seq() ? one : other;
  }

  /** A wrong answer only leaves a conflict at a device that has been away since. */
  private boolean mayBeHeld(Ref ref, int keepS) {
    return feeds.find(ref.of(records.self().name())) instanceof Feed its
        && (its.count > 0 || records.nowUs() < its.extent.lastSentUs + keepS * SECOND);
  }

  /** The message itself, and those that it has replaced. */
  static List<Ref> namesOf(Feed feed, Post post) {
    return post.lineage() instanceof Lineage lineage
        ? Stream.concat(Stream.of(refOf(feed, post)), lineage.replaces().stream()).toList()
        : List.of();
  }

  /**
   * This node has fetched a message of its own, which lasts until then. What it has sent in this
   * very run is later than anything that it had sent before, and it says so by a tombstone. Of two
   * from earlier runs, it says that they are rivals, since the lost one's holders may never get
   * that: it may have expired, or be for other devices.
   */
  void onFetchedOwn(Feed feed, Post lost, long untilUs) {
    String key = lost.body().key();
    boolean isReplaced = false;
    Ref rival = null;
    if (expired(key) instanceof Expired last) {
      isReplaced =
          (feeds.find(last.feed) instanceof Feed its && isSurelyLater(its, last.timeUs, feed, lost))
              || covers(last.names, refOf(feed, lost));
      if (!last.names.isEmpty() && !covers(namesOf(feed, lost), last.names.getFirst())) {
        rival = last.names.getFirst();
      }
    }
    for (HeldPost held : held(feed.author.name(), key)) {
      Feed its = held.feed();
      if (replaces(its, held.post(), feed, lost)) {
        isReplaced |=
            held.row().dueUs() < untilUs
                || !its.header.recipients().equals(feed.header.recipients());
      } else if (isSurelyLater(its, held.post().timeUs(), feed, lost)) {
        isReplaced = true;
      } else if (!replaces(feed, lost, its, held.post()) && !isBuried(its, held.post())) {
        if (isSurelyLater(feed, lost.timeUs(), its, held.post())) {
          bury(its, held.post(), refOf(feed, lost), held.row().dueUs());
        } else {
          rival = refOf(its, held.post());
        }
      }
    }
    if (isBuried(feed, lost)) {
      return;
    }
    if (isReplaced) {
      bury(feed, lost, null, untilUs);
    } else if (rival != null) {
      sign(nameOf(feed.author.name(), rivalScope(feed, lost), key), 1, encode(rival), untilUs);
    }
  }

  private boolean isSurelyLater(Feed feed, long timeUs, Feed itsFeed, Post other) {
    return isOfThisRun(feed) && (!isOfThisRun(itsFeed) || timeUs > other.timeUs());
  }

  private boolean isOfThisRun(Feed feed) {
    return begun.contains(feed.header) || feed.isOfThisRun(records.shelf);
  }

  static boolean covers(List<Ref> names, Ref other) {
    return names.stream().anyMatch(ref -> ref.nonce() == other.nonce() && ref.seq() >= other.seq());
  }

  /**
   * That message has expired or been buried. The others with its key stay in conflict with it, or
   * with the one that has replaced it and may never come.
   */
  void onGone(Feed feed, Post post) {
    if (!(heirOf(feed.author, refOf(feed, post), post.body().key()) instanceof Ref rival)
        || (post.lineage() == null && isBuried(feed, post))) {
      return;
    }
    for (HeldPost other : heldBeside(feed, post)) {
      records.shelf.putNote(
          NoteKinds.EXPIRED_RIVAL,
          idOf(feed.author.name(), rivalScope(other.feed(), other.post()), post.body().key()),
          encode(rival));
    }
  }

  /** Notes this node's own message, which its next with that key must name. */
  void onOwnExpired(Feed feed, Post post) {
    Writer out = new Writer(64).id(post.timeUs()).id(feed.key());
    namesOf(feed, post).forEach(ref -> ref.write(out));
    records.shelf.putNote(
        NoteKinds.EXPIRED_KEY, idOf(feed.author.name(), "0", post.body().key()), out.toBytes());
  }

  private @Nullable Expired expired(String key) {
    if (!(records.shelf.note(NoteKinds.EXPIRED_KEY, idOf(records.self().name(), "0", key))
        instanceof byte[] note)) {
      return null;
    }
    Reader in = new Reader(note);
    Expired last = new Expired(in.id(), in.id(), new ArrayList<>());
    while (in.remaining() > 0) {
      last.names.add(Ref.read(in));
    }
    return last;
  }

  void forgetOldest() {
    for (int kind :
        List.of(
            NoteKinds.EXPIRED_KEY,
            NoteKinds.EXPIRED_RIVAL,
            NoteKinds.ENDED_KEY,
            NoteKinds.FORGOTTEN_FEED)) {
      records.shelf.notes(kind).reversed().stream()
          .skip(MAX_EXPIRED)
          .forEach(id -> records.shelf.removeNote(kind, id));
    }
  }

  /** Whether a tombstone shows that it has been replaced. */
  boolean isBuried(Feed feed, Post post) {
    String key = of(feed, post);
    if (key.isEmpty()) {
      return false;
    }
    if (post.lineage() != null) {
      return isBuried(feed.author, refOf(feed, post), key);
    }
    return namesOfFormat3(feed.author, key)
        .anyMatch(name -> buries(name, feed.author, post.timeUs()));
  }

  private boolean isBuried(Credential author, Ref ref, String key) {
    return buries(burialOf(author, ref, key), author, ref.seq());
  }

  private boolean buries(String name, Credential author, long place) {
    return tombstone(author, name) instanceof Held tombstone
        && (tombstone.record().stamp().timeUs() > place
            || succession(tombstone.author(), author) > 0);
  }

  /**
   * It and all that it has replaced fall, although some device may hold them until then.
   *
   * @param next the message that replaces it, if that is being sent now
   */
  private void bury(Feed feed, Post post, @Nullable Ref next, long untilUs) {
    String key = post.body().key();
    namesOf(feed, post).forEach(ref -> bury(ref, key, next, untilUs));
    if (post.lineage() == null) {
      namesOfFormat3(feed.author, key)
          .forEach(name -> sign(name, post.timeUs() + 1, new byte[0], untilUs));
    }
  }

  /** In place of a time, its stamp has the number up to which it buries. */
  private void bury(Ref ref, String key, @Nullable Ref next, long untilUs) {
    Writer out = new Writer(32).raw(encode(ref)).raw(next == null ? new byte[0] : encode(next));
    sign(burialOf(records.self(), ref, key), ref.seq() + 1, out.toBytes(), untilUs);
  }

  /** The messages that a tombstone names: the last that it buries, and perhaps its replacement. */
  static List<Ref> refsIn(Content tombstone) {
    List<Ref> refs = new ArrayList<>();
    try {
      for (Reader in = new Reader(tombstone.draft().payload().bytes()); in.remaining() > 0; ) {
        refs.add(Ref.read(in));
      }
    } catch (MalformedException _) {
      // Only a stolen author signs such a thing, and it must not stop the group's readers.
    }
    return refs;
  }

  private String burialOf(Credential author, Ref ref, String key) {
    return nameOf(author.name(), "feed " + ref.nonce(), key);
  }

  private void sign(String name, long place, byte[] payload, long untilUs) {
    Held last = tombstone(records.self(), name);
    if (last != null && last.record().stamp().timeUs() >= place) {
      return;
    }
    long endUs = Math.max(untilUs, last == null ? 0 : last.dueUs());
    Draft draft =
        new Draft(
            name,
            new Payload(payload, false),
            false,
            Math.max(0, Math.ceilDiv(endUs - records.nowUs(), SECOND)));
    hasNews |= records.merge(records.sign(new Content(RecordKind.CLAIM, place, draft, "", 0)));
  }

  /** Whether there is a new tombstone to offer. It says so only once. */
  boolean takeNews() {
    boolean any = hasNews;
    hasNews = false;
    return any;
  }

  private @Nullable Held tombstone(Credential author, String name) {
    return records.peek(RecordKind.CLAIM, name) instanceof Held held
            && held.author().name().equals(author.name())
            && succession(held.author(), author) >= 0
            && isTombstone(held.record().content())
        ? held
        : null;
  }

  /** A message of the store's format 3 is buried by its time, under either of these. */
  private Stream<String> namesOfFormat3(Credential author, String key) {
    return Stream.of(0, author.block())
        .distinct()
        .map(block -> nameOf(author.name(), block.toString(), key));
  }

  /** A hash, since claims also go to members that are no recipients. */
  private String nameOf(String author, String scope, String key) {
    return PREFIX + HexFormat.of().toHexDigits(idOf(author, scope, key));
  }

  long idOf(String author, String scope, String key) {
    return records.slotOf(RecordKind.CLAIM, author + "/" + scope + "/" + key).rest();
  }
}
