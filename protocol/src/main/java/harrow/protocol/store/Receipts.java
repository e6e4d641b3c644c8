package harrow.protocol.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.protocol.kept.Attachment;
import harrow.protocol.kept.Digest;
import harrow.protocol.kept.MessageId;
import harrow.protocol.kept.Receipt;
import harrow.protocol.kept.Recipients;
import harrow.protocol.kept.Spans;
import harrow.protocol.store.StoredReceipts.Signed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Knows who has signed for which messages, and decides when to ask the others (H7). */
public final class Receipts {
  /** A client's question keeps the polls going for this long. */
  public static final long INTEREST_US = 20 * SECOND;

  private static final long FIRST_GAP_US = SECOND;
  private static final long LONGEST_GAP_US = 30 * SECOND;

  /** An answer has some 100 bytes, so a feed's answers take a quarter of the thinnest uplink. */
  private static final long GAP_FOR_ANSWER_US = 50 * MS;

  /** If every member polls every other unasked, this for each pair costs a group 1 kB a second. */
  private static final long UNASKED_GAP_FOR_PAIR_US = 100 * MS;

  /** By then a live message has nearly always had its outcome, which makes a poll needless. */
  private static final long HANDOVER_US = 3 * SECOND;

  /**
   * Who has a message on disk, with all of its file, and who is still owed it.
   *
   * @param fileBytes about how much of the file those have that are waiting, if they have any
   */
  public record Tally(List<String> stored, List<String> waiting, Map<String, Long> fileBytes) {}

  /** When to poll for one feed. */
  private static final class Schedule {
    final Spans wanted = new Spans();
    long wantedUntilUs;
    long notBeforeUs;
    long dueUs;
    long gapUs = FIRST_GAP_US;

    void hurry() {
      dueUs = notBeforeUs;
      gapUs = FIRST_GAP_US;
    }
  }

  private final String self;
  private final Posts posts;
  private final Exchange exchange;
  private final ReceiptPolls polls;
  private final StoredReceipts signed;
  private final Map<Feed, Schedule> schedules = new LinkedHashMap<>();
  private final Set<Feed> unpolled = new LinkedHashSet<>();
  private long unaskedUs = NEVER;

  Receipts(String self, Posts posts, Exchange exchange, ReceiptPolls polls) {
    this.self = self;
    this.posts = posts;
    this.exchange = exchange;
    this.polls = polls;
    signed = new StoredReceipts(posts.records.shelf, posts.feeds.entitlement);
    reviewHolders();
  }

  /**
   * What is known so far. The members that are waiting are asked. It may throw a {@link Refusal}.
   */
  public Tally of(MessageId id) {
    HeldPost held = new PostReader(posts).held(id);
    Feed feed = held.feed();
    Attachment file = held.post().body().file();
    Feed parts = file == null ? null : posts.feeds.find(file.feed());
    Tally tally = new Tally(new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    Recipients list =
        Objects.requireNonNullElse(
            posts.feeds.entitlement.find(feed.header.recipients()), new Recipients(Map.of()));
    Belonging belonging = posts.feeds.entitlement.belonging();
    for (String device : list.names()) {
      long partsHeld = parts == null ? 0 : storedBy(parts, device).size();
      if (storedBy(feed, device).contains(id.seq())
          && (file == null || partsHeld >= file.parts())) {
        tally.stored.add(device);
      } else if (!belonging.left().contains(device)
          && !posts.records.authors.isRevoked(device, list.generationOf(device))) {
        tally.waiting.add(device);
        if (file != null && partsHeld > 0) {
          tally.fileBytes.put(device, file.bytesIn(partsHeld));
        }
      }
    }
    if (!tally.waiting.isEmpty()) {
      want(feed, id.seq(), id.seq(), INTEREST_US);
      if (file != null && parts != null && file.parts() > 0) {
        want(parts, 1, file.parts(), INTEREST_US);
      }
    }
    return tally;
  }

  private void want(Feed feed, long first, long last, long forUs) {
    Schedule schedule = schedules.computeIfAbsent(feed, _ -> new Schedule());
    schedule.wantedUntilUs = Math.max(schedule.wantedUntilUs, posts.records.nowUs() + forUs);
    if (schedule.wanted.firstAbsent(first) <= last) {
      schedule.wanted.add(first, last);
      schedule.hurry();
    }
  }

  private Spans storedBy(Feed feed, String device) {
    if (device.equals(self)) {
      return feed.had;
    }
    return signed.of(feed).get(device) instanceof Signed(int generation, Spans stored)
            && !posts.records.authors.isRevoked(device, generation)
        ? stored
        : new Spans();
  }

  /** Works out afresh which of this node's messages no device that still stands has signed for. */
  void reviewHolders() {
    for (Feed feed : posts.feeds.of(self)) {
      if (feed.isOfFormat2
          && Feed.mayBeInvented(feed.had)
          && posts.feeds.entitlement.find(feed.header.recipients()) instanceof Recipients list
          && list.names().size() > 1) {
        feed.unshared.addAll(posts.rows.numbersIn(feed.key()));
        signed.of(feed).keySet().forEach(device -> feed.unshared.removeAll(storedBy(feed, device)));
      }
    }
  }

  void onReceipt(Digest id, Receipt receipt) {
    Entitlement entitlement = posts.feeds.entitlement;
    if (posts.feeds.find(id) instanceof Feed feed
        && !receipt.device().equals(self)
        && entitlement.admits(feed.header.recipients(), receipt.device())
        && entitlement.belonging().credentialOf(receipt.device()) instanceof Credential device
        && receipt.isSignedBy(device, id)) {
      if (signed.add(feed, device.name(), device.generation(), receipt.stored())) {
        feed.unshared.removeAll(receipt.stored());
        posts.feeds.touch(feed);
        if (feed.isFile() && schedules.get(feed) instanceof Schedule schedule) {
          schedule.gapUs = FIRST_GAP_US;
        }
      }
    }
  }

  /** This node has sent a message, whose receipts are gathered in time even if nobody asks. */
  void onSent(Feed feed) {
    long members = exchange.view().members().size();
    unpolled.add(feed);
    unaskedUs =
        Math.min(
            unaskedUs,
            posts.records.nowUs() + HANDOVER_US + members * members * UNASKED_GAP_FOR_PAIR_US);
  }

  void onNeighbours() {
    schedules.values().forEach(Schedule::hurry);
  }

  /** Whether some message of this node's own may be on no other disk. */
  boolean isSoleHolder() {
    return posts.feeds.of(self).stream().anyMatch(Receipts::isUnshared);
  }

  private static boolean isUnshared(Feed feed) {
    return !feed.draft && feed.count > 0 && !feed.unshared.isEmpty();
  }

  /** Sends the polls that are due, and returns when more will be. */
  long advance() {
    long nowUs = posts.records.nowUs();
    if (nowUs >= unaskedUs) {
      unaskedUs = NEVER;
      unpolled.forEach(feed -> want(feed, feed.had.last(), feed.had.last(), FIRST_GAP_US));
      unpolled.clear();
    }
    for (Feed feed : posts.feeds.of(self)) {
      if (isUnshared(feed) && !schedules.containsKey(feed)) {
        schedules.computeIfAbsent(feed, _ -> new Schedule()).dueUs = nowUs + HANDOVER_US;
      }
    }
    schedules
        .entrySet()
        .removeIf(each -> nowUs >= each.getValue().wantedUntilUs && !isUnshared(each.getKey()));
    long nextUs = unaskedUs;
    for (Map.Entry<Feed, Schedule> each : schedules.entrySet()) {
      Schedule schedule = each.getValue();
      if (nowUs >= schedule.dueUs) {
        schedule.notBeforeUs = nowUs + GAP_FOR_ANSWER_US * poll(each.getKey(), schedule, nowUs);
        schedule.dueUs = Math.max(schedule.notBeforeUs, nowUs + schedule.gapUs);
        schedule.gapUs = Math.min(2 * schedule.gapUs, LONGEST_GAP_US);
      }
      nextUs = Math.min(nextUs, schedule.dueUs);
    }
    return nextUs;
  }

  /** Only to learn that somebody has a message, it is enough to ask the neighbours. */
  private int poll(Feed feed, Schedule schedule, long nowUs) {
    boolean all = nowUs < schedule.wantedUntilUs;
    Spans wanted = all ? schedule.wanted : feed.unshared;
    List<String> neighbours =
        exchange.partners().stream().map(partner -> partner.neighbour.name()).toList();
    return polls.ask(
        feed.id,
        wanted.last(),
        member -> {
          if (!(all || neighbours.contains(member))
              || member.equals(self)
              || !posts.feeds.entitlement.admits(feed.header.recipients(), member)) {
            return false;
          }
          Spans lacking = wanted.copy();
          lacking.removeAll(storedBy(feed, member));
          return !lacking.isEmpty();
        });
  }

  /** Returns whether anything had changed. */
  boolean save() {
    return signed.save();
  }
}
