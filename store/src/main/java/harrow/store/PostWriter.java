package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Identity;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.kept.Attachment;
import harrow.store.kept.Body;
import harrow.store.kept.Digest;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Lineage;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs and stores this node's own kept messages and files (H1, H8). Any call may throw a {@link
 * Refusal}.
 */
public final class PostWriter {
  /** A file must be handed over within this time, by which its parts outlive their message. */
  private static final int UPLOAD_S = 600;

  private static final int MAX_UPLOADS = 64;

  /** Overflow closes the one that was begun first. */
  private static final int MAX_OPEN = 64;

  /** No clock is followed further, so that the times can never be used up. */
  private static final long LATEST_START_US = FeedHeader.MAX_TIME_US / 2;

  /** A client's name for a file that it is handing over. */
  public record Upload(long client, String name) {}

  /** What a client says of the file that it has handed over. */
  public record Manifest(Upload upload, String name, long bytes, byte[] sha256) {}

  /** How far this run has learned whether its disk lacks any of its own messages (H6). */
  enum Footing {
    HAS_MET_NOBODY,
    CATCHING_UP,
    CAUGHT_UP
  }

  /** A feed that this run is adding to. */
  private static final class Open {
    final Feed feed;
    final boolean isForOthers;
    final long beganUs;
    Digest link = Digest.NONE;
    long lastSeq;
    long payloadBytes;
    int keepS = Body.MAX_KEEP_S;

    Open(Feed feed, Recipients recipients, long beganUs) {
      this.feed = feed;
      isForOthers =
          recipients.names().stream().filter(name -> !recipients.isVisitor(name)).count() > 1;
      this.beganUs = beganUs;
    }
  }

  /**
   * A file for which there is no room. Its bytes are only counted, since its send may turn out to
   * be a repeat, which needs none.
   */
  private record Unstored(long bytes, String reason) {}

  private final Replicas.Context context;
  private final Supplier<Identity> me;
  private final Posts posts;
  private final Supplier<Footing> footing;

  /** The latest last. Visitors come and go, and the same list should not take a feed each time. */
  private final List<Open> open = new ArrayList<>();

  private final Map<Upload, Open> uploads = new HashMap<>();
  private final Map<Upload, Unstored> unstored = new HashMap<>();

  /** The priorities in which a live message has carried the present list of recipients. */
  private final Set<Priority> introduced = new HashSet<>();

  private Digest introducedList = Digest.NONE;
  private @Nullable Belonging listedFrom;
  private @Nullable Recipients recipients;
  private boolean hasSent;
  private final List<MessageId> sent = new ArrayList<>();

  PostWriter(Replicas.Context context, Posts posts, Supplier<Footing> footing) {
    this.footing = footing;
    this.context = context;
    this.posts = posts;
    me = context.device();
  }

  /** Stores a message, and returns it as it is to be sent live. */
  public LivePost send(Body body, Priority priority, @Nullable Manifest manifest) {
    return send(body, priority, manifest, 0);
  }

  /** The same for one that has waited so long already. */
  public LivePost send(Body body, Priority priority, @Nullable Manifest manifest, long ageUs) {
    requireRoom(body.payload().bytes().length);
    if (manifest != null && unstored.remove(manifest.upload()) instanceof Unstored without) {
      throw new Refusal(without.reason);
    }
    Open file = manifest == null ? null : uploaded(manifest.upload(), manifest.bytes());
    if (file != null && file.keepS < body.keepS()) {
      throw new Refusal("the file's parts were given a shorter keep_s");
    }
    Recipients list = recipients();
    if (posts.feeds.entitlement.find(list.id()) == null) {
      introducedList = list.id();
      introduced.clear();
    }
    if (file != null && !file.feed.header.recipients().equals(list.id())) {
      file = readdress(file, list);
    }
    Open to =
        openFor(body.key().isEmpty() ? FeedHeader.Kind.MESSAGES : FeedHeader.Kind.KEYED, list);
    Attachment attachment = null;
    if (manifest != null && file != null) {
      uploads.remove(manifest.upload());
      file.feed.draft = false;
      posts.feeds.touch(file.feed);
      attachment =
          new Attachment(
              manifest.name(),
              manifest.bytes(),
              manifest.sha256(),
              file.feed.id,
              (int) file.lastSeq);
    }
    Body whole = new Body(body.payload(), body.keepS(), body.key(), attachment, body.token());
    Post post = append(to, whole, ageUs);
    sent.add(to.feed.idOf(post.seq()));
    boolean introduces = list.id().equals(introducedList) && introduced.add(priority);
    return new LivePost(to.feed.header, post, introduces ? list.encoded() : new byte[0]);
  }

  /**
   * Stores the next bytes of a file, and returns how many it has. Nobody is offered them before
   * {@link #send}.
   */
  public long upload(Upload upload, long offset, byte[] bytes, int keepS) {
    if (offset + bytes.length > Attachment.MAX_BYTES) {
      throw new Refusal("a file has at most " + (Attachment.MAX_BYTES >> 20) + " MiB");
    }
    if (passOver(upload, offset, bytes.length) instanceof Unstored without) {
      unstored.put(upload, without);
      return without.bytes;
    }
    requireRoom(bytes.length);
    Open file = uploaded(upload, offset);
    file.keepS = Math.min(file.keepS, keepS);
    for (int from = 0; from < bytes.length; from += Attachment.PART_BYTES) {
      byte[] part =
          Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + Attachment.PART_BYTES));
      append(file, new Body(new Payload(part, false), keepS + UPLOAD_S, "", null));
    }
    return file.payloadBytes;
  }

  /** Null if those bytes are to be stored or refused. Without tokens, no send is a repeat. */
  private @Nullable Unstored passOver(Upload upload, long offset, int more) {
    if (unstored.get(upload) instanceof Unstored sofar) {
      return new Unstored(offset + more, sofar.reason);
    }
    String name = me.get().name();
    String reason =
        uploads.containsKey(upload) || posts.feeds.hasRoomForFeed(name, 1)
            ? posts.feeds.lackOfRoom(name, more, 1)
            : tooManyFeeds();
    if (reason == null || !posts.tokens.notes.awaitsExpiry() || unstored.size() >= MAX_UPLOADS) {
      return null;
    }
    abandon(upload::equals);
    return new Unstored(offset + more, reason);
  }

  /** Those that have been stored since this was last asked, and are still in flight. */
  List<MessageId> takeSent() {
    List<MessageId> flying =
        sent.stream()
            .filter(
                id -> posts.feeds.find(id) instanceof Feed feed && feed.inFlight.contains(id.seq()))
            .toList();
    sent.clear();
    return flying;
  }

  /** Those who belong have changed since the file began to be handed over. */
  private Open readdress(Open file, Recipients list) {
    Open copy = begin(FeedHeader.Kind.FILE, list);
    for (long seq = 1; seq <= file.lastSeq; seq++) {
      if (posts.find(file.feed, seq) instanceof HeldPost part) {
        append(copy, part.post().body());
      }
    }
    posts.feeds.remove(file.feed);
    if (copy.payloadBytes != file.payloadBytes) {
      posts.feeds.remove(copy.feed);
      throw new Refusal("this node no longer holds all of the file; begin again");
    }
    return copy;
  }

  private Open uploaded(Upload upload, long bytes) {
    if (bytes == 0 && !uploads.containsKey(upload)) {
      if (uploads.size() >= MAX_UPLOADS) {
        throw new Refusal(MAX_UPLOADS + " files are being handed over already");
      }
      uploads.put(upload, begin(FeedHeader.Kind.FILE, recipients()));
    }
    if (!(uploads.get(upload) instanceof Open file)
        || file.payloadBytes != bytes
        || !isKnown(file)) {
      throw new Refusal(
          "this node does not hold the file's first " + bytes + " bytes; begin again");
    }
    if (posts.records.nowUs() - file.beganUs > UPLOAD_S * SECOND) {
      throw new Refusal("a file must be handed over within " + UPLOAD_S + " s");
    }
    return file;
  }

  /** Destroys the files that will never be sent. */
  public void abandon(Predicate<Upload> which) {
    unstored.keySet().removeIf(which);
    for (Upload upload : uploads.keySet().stream().filter(which).toList()) {
      if (uploads.remove(upload) instanceof Open file && isKnown(file)) {
        posts.feeds.remove(file.feed);
      }
    }
  }

  private boolean isKnown(Open opened) {
    return opened.feed.equals(posts.feeds.find(opened.feed.id));
  }

  private void requireRoom(int bytes) {
    if (posts.records.authors.isRevoked(me.get().credential())) {
      throw new Refusal("this device has been revoked");
    }
    if (posts.feeds.lackOfRoom(me.get().name(), bytes, 1) instanceof String reason) {
      throw new Refusal(reason);
    }
  }

  @SuppressWarnings("ReferenceEquality") // It can be long, and is replaced when it changes.
  private Recipients recipients() {
    Belonging belonging = posts.feeds.entitlement.belonging();
    if (recipients == null || belonging != listedFrom) {
      listedFrom = belonging;
      recipients = Recipients.of(belonging, me.get().credential());
      if (!belonging.generations().containsKey(me.get().name())) {
        // A visitor may be gone before anybody could fetch the list from it.
        introducedList = recipients.id();
        introduced.clear();
      }
    }
    return recipients;
  }

  private Open openFor(FeedHeader.Kind kind, Recipients list) {
    for (Open last : open.reversed()) {
      if (last.feed.header.kind() == kind
          && last.feed.header.recipients().equals(list.id())
          && isKnown(last)
          && last.feed.extent.addendum.entries().isEmpty()
          && last.lastSeq < Spans.MAX_SEQ) {
        return last;
      }
    }
    Open next = begin(kind, list);
    open.add(next);
    if (open.size() > MAX_OPEN) {
      open.removeFirst();
    }
    return next;
  }

  private Open begin(FeedHeader.Kind kind, Recipients list) {
    String group = posts.records.group;
    if (list.encoded().length > Recipients.MAX_BYTES) {
      throw new Refusal("the names of those who belong to " + group + " are too long to list");
    }
    Feed feed =
        new Feed(
            group,
            FeedHeader.sign(me.get(), group, kind, posts.rows.random(), wallUs(), list.id()),
            me.get().credential());
    feed.writer = posts.records.shelf.writer();

    feed.extent.boot = posts.records.shelf.boot();
    feed.draft = kind == FeedHeader.Kind.FILE;
    feed.activeUs = posts.records.nowUs();
    if (!posts.feeds.add(feed, list, 1)) {
      throw new Refusal(tooManyFeeds());
    }
    context.begun().add(feed.header);
    feed.beganAlone = !feed.isFile() && footing.get() == Footing.HAS_MET_NOBODY;
    return new Open(feed, list, posts.records.nowUs());
  }

  private String tooManyFeeds() {
    return posts.records.group
        + " has too many files, or kept messages for too many different sets of devices;"
        + " wait for some to expire";
  }

  private long wallUs() {
    return Math.clamp(context.storage().wallUs(), 1, LATEST_START_US);
  }

  private static Lineage.@Nullable Ref refBeside(Feed feed, @Nullable Feed other) {
    return other == null || other.equals(feed)
        ? null
        : new Lineage.Ref(other.header.nonce(), Math.max(other.had.last(), other.extent.lastSeq));
  }

  /**
   * The latest other feed that will still hold a message once that key is replaced. Every keyed
   * message names it, since a reader may never get the one that named it first.
   */
  private @Nullable Feed lastToStand(Feed feed, String key) {
    String self = me.get().name();
    List<Feed> others =
        posts.feeds.of(self).stream()
            .filter(own -> own.count > 0 && !own.equals(feed) && !posts.feeds.isVoid(own))
            .toList();
    List<Feed> losing =
        others.isEmpty()
            ? List.of()
            : posts.keys.held(self, key).stream().map(HeldPost::feed).toList();
    return others.stream()
        .filter(own -> own.count > Collections.frequency(losing, own))
        .max(Comparator.comparingLong(own -> own.latestUs))
        .orElse(null);
  }

  private Post append(Open to, Body body) {
    return append(to, body, 0);
  }

  private Post append(Open to, Body body, long ageUs) {
    long sentUs = wallUs();
    Feed feed = to.feed;
    long latestUs = 0;
    Feed last = null;
    for (Feed own : feed.isFile() ? List.<Feed>of() : posts.feeds.of(me.get().name())) {
      if (!own.isFile() && !posts.feeds.isVoid(own)) {
        latestUs = Math.max(latestUs, own.latestUs);
        last = own.count > 0 && (last == null || own.latestUs > last.latestUs) ? own : last;
      }
    }

    long previousUs = last == null ? 0 : last.latestUs;
    Lineage.Ref previous =
        body.key().isEmpty()
            ? refBeside(feed, last)
            : refBeside(feed, lastToStand(feed, body.key()));
    long leftUs = body.keepS() * SECOND - ageUs;
    List<Lineage.Ref> replaced =
        body.key().isEmpty()
            ? List.of()
            : posts.keys.replace(feed, body.key(), posts.records.nowUs() + leftUs);
    long timeUs = Math.max(Math.max(sentUs, feed.header.baseUs()), latestUs + 1);
    if (!feed.isFile()) {
      // The group's clock is common to all authors, and past whatever this disk has lost (H6).
      timeUs = Math.max(timeUs, Math.min(posts.records.postClock().tick(), LATEST_START_US));
      previousUs = !hasSent && footing.get() == Footing.CATCHING_UP ? timeUs : previousUs;
      hasSent = true;
    }
    Long lastUs = latestUs == previousUs ? null : latestUs;
    Lineage lineage =
        previous == null && body.key().isEmpty() && lastUs == null
            ? null
            : new Lineage(previous, replaced, lastUs);
    Post post =
        new Post(++to.lastSeq, timeUs, previousUs, sentUs, body, lineage, to.link, new byte[0])
            .signedBy(me.get(), feed.id);
    to.link = post.linkForNext(feed.id);
    to.payloadBytes += body.payload().bytes().length;
    if (to.isForOthers) {
      feed.unshared.add(post.seq());
    }
    if (!feed.isFile()) {
      feed.inFlight.add(post.seq());
    }
    posts.add(feed, post, leftUs, posts.records.nowUs() - posts.records.waitedUs() + leftUs, false);
    return post;
  }
}
