package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Seniority;
import harrow.protocol.api.Seniority.Join;
import harrow.protocol.station.Promised;
import harrow.store.kept.Addendum;
import harrow.store.kept.Addendum.Entry;
import harrow.store.kept.Attachment;
import harrow.store.kept.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a feed's recipients the devices that belonged without its author's knowing (H11).
 *
 * <p>No two clocks are compared. A witness says for how long it has known the device, and the
 * author signs for the messages that are younger, by its own uptime or else by a recipient's bound
 * on their age. Time that goes uncounted on the way makes the join seem later, so it never lets a
 * newcomer in.
 */
final class Amendments {
  /** The engine's clock and the store's are each tied to the uptime within 10 ms. */
  private static final long MARGIN_US = 20 * MS;

  /** Two machines' clocks run alike within one part in so many. */
  private static final long DRIFT = 5000;

  private final Replicas.Context context;
  private final Posts posts;
  private final Records records;
  private final Entitlement entitlement;

  /** The feeds about which something may have to be signed. */
  private final Set<Feed> stirred = new LinkedHashSet<>();

  /** Whom the list that was looked at last leaves out. A busy feed asks at every message. */
  private Map.Entry<Digest, List<String>> omitted = Map.entry(Digest.NONE, List.of());

  private Map<String, Join> joins = Map.of();

  Amendments(Replicas.Context context, Posts posts) {
    this.context = context;
    this.posts = posts;
    records = posts.records;
    entitlement = posts.feeds.entitlement;
  }

  void onMessage(Feed feed) {
    stirred.add(feed);
  }

  void onFetched(Content record) {
    Matcher key = Testimony.KEY.matcher(record.draft().key());
    if (key.matches()
        && posts.feeds.find(Long.parseUnsignedLong(key.group(1), 16)) instanceof Feed feed) {
      stirred.add(feed);
    }
  }

  /** Returns whether it is news. Throws {@link harrow.protocol.wire.MalformedException}. */
  boolean take(Feed feed, Addendum offered) {
    if (!offered.isLaterThan(feed.extent.addendum) || posts.feeds.isVoid(feed)) {
      return false;
    }
    require(offered.isSignedBy(feed.author, feed.id), "not its author's");
    long others =
        posts.feeds.allOf(feed.author.name()).stream()
            .filter(each -> !each.equals(feed))
            .mapToLong(each -> each.extent.addendum.encoded().length)
            .sum();
    if (others + offered.encoded().length > Addendum.MAX_BYTES) {
      return false;
    }
    feed.extent.addendum = offered;
    if (posts.mayHold(feed)) {
      feed.extent.ownFromSeq = posts.firstToHold(feed);
    }
    posts.feeds.onAmended(feed);
    posts.omissions.onNews(feed);
    return true;
  }

  /** Signs what is due, and returns whether the neighbours should hear of anything. */
  boolean advance() {
    follow(entitlement.belonging().seniority());
    List<Feed> due = List.copyOf(stirred);
    stirred.clear();
    boolean hasNews = false;
    for (Feed feed : due) {
      if (feed.count > 0
          && !feed.isFile()
          && !posts.feeds.isVoid(feed)
          && !records.authors.isRevoked(context.identity().credential())) {
        hasNews |=
            feed.author.name().equals(context.identity().name()) ? amend(feed) : testify(feed);
      }
    }
    return hasNews;
  }

  private void follow(Seniority latest) {
    if (latest.others().equals(joins)) {
      joins = latest.others();
      return;
    }
    long earliestUs =
        latest.others().entrySet().stream()
            .filter(each -> !each.getValue().equals(joins.get(each.getKey())))
            .mapToLong(each -> knownUs(each.getValue()))
            .min()
            .orElse(Long.MAX_VALUE);
    joins = latest.others();
    omitted = Map.entry(Digest.NONE, List.of());
    posts.feeds.ofMessages().stream()
        .filter(feed -> feed.extent.lastSentUs > earliestUs)
        .forEach(stirred::add);
    stirred.addAll(posts.feeds.of(context.identity().name()));
  }

  private long knownUs(Join join) {
    return join.knownUs() - records.shelf.startedUs();
  }

  /** Those who belong, and may not have all of it. */
  private Map<String, Join> leftOutOf(Feed feed) {
    Digest list = feed.header.recipients();
    if (!omitted.getKey().equals(list)) {
      omitted =
          Map.entry(
              list,
              joins.entrySet().stream()
                  .filter(it -> !entitlement.lists(list, it.getKey(), it.getValue().generation()))
                  .map(Map.Entry::getKey)
                  .sorted()
                  .toList());
    }
    Map<String, Join> found = new LinkedHashMap<>();
    for (String device : omitted.getValue()) {
      if (joins.get(device) instanceof Join join
          && entitlement.firstFor(feed, device, join.generation()) > 1) {
        found.put(device, join);
      }
    }
    return found;
  }

  private boolean testify(Feed feed) {
    boolean hasNews = false;
    for (Map.Entry<String, Join> each : leftOutOf(feed).entrySet()) {
      hasNews |= testify(feed, each.getKey(), each.getValue());
      hasNews |= date(feed, each.getKey());
    }
    return hasNews;
  }

  private boolean testify(Feed feed, String device, Join join) {
    long knownUs = knownUs(join);
    if (feed.extent.lastSentUs <= knownUs
        || !(firstOf(feed, held -> held.sentByUs() > knownUs, _ -> {}) instanceof HeldPost first)
        || first.post().seq() >= entitlement.firstFor(feed, device, join.generation())
        // Its author has seen the same arrival, and the message is from the view before.
        || (!first.late()
            && join.sawItArrive()
            && entitlement.belonging().present().containsKey(device))) {
      return false;
    }
    long knownMs = Math.clamp((records.nowUs() - knownUs) / MS, 0, LiveRecord.MAX_AGE_MS);
    return sign(
        new Testimony(join.generation(), join.serial(), first.post().seq(), knownMs, false),
        first,
        device);
  }

  /** Says that the message was surely sent after the join, in case its author cannot know. */
  private boolean date(Feed feed, String device) {
    if (!(records.get(RecordKind.CLAIM, Testimony.keyOf(feed, device)) instanceof Held held)
        || held.author().name().equals(device)
        || !(Testimony.in(held, feed, entitlement) instanceof Testimony word)
        || word.isDated()
        || !(posts.find(feed, word.fromSeq()) instanceof HeldPost first)) {
      return false;
    }
    long oldestUs = first.post().body().keepS() * SECOND - first.freshUs(records);
    long knownMs = Math.min(knownForUs(held, word) / MS, LiveRecord.MAX_AGE_MS);
    return first.freshUs(records) > 0
        && oldestUs < belongedForUs(held, word)
        && sign(
            new Testimony(word.generation(), word.serial(), word.fromSeq(), knownMs, true),
            first,
            device);
  }

  private long knownForUs(Held held, Testimony word) {
    return records.nowUs() - held.bornUs() + word.knownMs() * MS;
  }

  private long belongedForUs(Held held, Testimony word) {
    long knownForUs = knownForUs(held, word);
    return knownForUs - knownForUs / DRIFT - MARGIN_US;
  }

  private boolean sign(Testimony own, HeldPost first, String device) {
    Feed feed = first.feed();
    Held held = records.get(RecordKind.CLAIM, Testimony.keyOf(feed, device));
    if (held != null
        && (!records.clock.canSucceed(held.record().stamp().timeUs())
            || (Testimony.in(held, feed, entitlement) instanceof Testimony other
                && !own.improvesOn(other)))) {
      return false;
    }
    Draft draft = own.about(feed, device, first.post().body().keepS());
    return records.merge(
        records.sign(new Content(RecordKind.CLAIM, records.justAfter(held), draft, "", 0)));
  }

  private boolean amend(Feed feed) {
    // A device that was issued again may hold feeds of a key that it no longer has.
    if (!records.hasOwnKey(feed.author)) {
      return false;
    }
    Map<Feed, Map<String, Entry>> added = new LinkedHashMap<>();
    leftOutOf(feed)
        .forEach((device, join) -> {
          if (entryFor(feed, device, join) instanceof Entry entry) {
            added.computeIfAbsent(feed, _ -> new HashMap<>()).put(device, entry);
            Entry whole = new Entry(entry.generation(), 1, Entry.NO_EARLIER);
            for (Feed file : filesOf(feed, entry.fromSeq())) {
              added.computeIfAbsent(file, _ -> new HashMap<>()).put(device, whole);
            }
          }
        });
    boolean hasNews = false;
    for (Map.Entry<Feed, Map<String, Entry>> each : added.entrySet()) {
      Feed to = each.getKey();
      hasNews |= take(to, to.extent.addendum.with(each.getValue(), context.identity(), to.id));
    }
    return hasNews;
  }

  private @Nullable Entry entryFor(Feed feed, String device, Join join) {
    if (!(records.get(RecordKind.CLAIM, Testimony.keyOf(feed, device)) instanceof Held held)
        || held.author().name().equals(device)
        || !(Testimony.in(held, feed, entitlement) instanceof Testimony word)
        || word.generation() != join.generation()
        || word.serial() != join.serial()
        || !(word.isDated() || knowsAges(feed))) {
      return null;
    }
    long belongedForUs = belongedForUs(held, word);
    if (join.sawItArrive() && belongedForUs < records.nowUs() - knownUs(join) + Promised.SPLIT_US) {
      // The witness only met it on its way in. It waits for nothing earlier, which would be out of
      // order.
      return null;
    }
    List<HeldPost> before = new ArrayList<>(1);
    HeldPost first =
        firstOf(
            feed,
            each ->
                each.post().seq() >= word.fromSeq() && !each.late() && ageUs(each) < belongedForUs,
            each -> {
              before.clear();
              before.add(each);
            });
    if (first == null
        || first.post().seq() >= entitlement.firstFor(feed, device, join.generation())) {
      return null;
    }
    long lastHeldSeq = before.isEmpty() ? 0 : before.getFirst().post().seq();
    if (lastHeldSeq < Math.min(feed.expiredSeq, first.post().seq() - 1)) {
      // The one before has expired, and all that is known of its time is this bound.
      before.addFirst(first);
    }
    long earlierMs =
        before.isEmpty()
            ? Entry.NO_EARLIER
            : Math.max(0, feed.extent.lastSentUs - before.getFirst().sentByUs()) / MS;
    return new Entry(join.generation(), first.post().seq(), earlierMs);
  }

  /** After a reboot this node's ages are too low. */
  private boolean knowsAges(Feed own) {
    return own.isOfThisRun(records.shelf)
        || (own.extent.boot != 0 && own.extent.boot == records.shelf.boot());
  }

  /** The wall clock covers a time for which the whole machine stood still. */
  private long ageUs(HeldPost own) {
    return Math.max(
        records.nowUs() - own.sentByUs(), context.storage().wallUs() - own.post().sentUs());
  }

  private @Nullable HeldPost firstOf(
      Feed feed, Predicate<HeldPost> wanted, Consumer<HeldPost> passed) {
    List<HeldPost> found = new ArrayList<>(1);
    posts.rows.inFeed(
        feed.key(),
        1,
        Long.MAX_VALUE,
        row -> {
          HeldPost held = HeldPost.of(feed, row);
          if (!held.overdue() && wanted.test(held)) {
            found.add(held);
          } else {
            passed.accept(held);
          }
          return found.isEmpty();
        });
    return found.isEmpty() ? null : found.getFirst();
  }

  private List<Feed> filesOf(Feed feed, long fromSeq) {
    List<Feed> files = new ArrayList<>();
    posts.rows.inFeed(
        feed.key(),
        fromSeq,
        Long.MAX_VALUE,
        row -> {
          if (HeldPost.of(feed, row).post().body().file() instanceof Attachment file
              && posts.feeds.find(file.feed()) instanceof Feed parts) {
            files.add(parts);
          }
          return true;
        });
    return files;
  }
}
