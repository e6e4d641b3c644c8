package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.store.StoredReceipts.Signed;
import harrow.store.kept.Attachment;
import harrow.store.kept.Digest;
import harrow.store.kept.MessageId;
import harrow.store.kept.Receipt;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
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

  /** An author asks its neighbours this often whether they have written its new messages. */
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
    boolean isAsked;
    long wantedUntilUs;
    long notBeforeUs;
    long dueUs;
    long gapUs = FIRST_GAP_US;

    void onPolled(int members, long nowUs) {
      notBeforeUs = nowUs + GAP_FOR_ANSWER_US * members;
      dueUs = Math.max(notBeforeUs, nowUs + gapUs);
      gapUs = Math.min(2 * gapUs, LONGEST_GAP_US);
    }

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

  /** When the neighbours last changed, and when that last hurried the polls. */
  private long changedUs;

  private long hurriedUs;
  private long hurryGapUs;

  /** The feeds that are paged out share this one, so that they take no memory. */
  private final Schedule backlog = new Schedule();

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
    List<Attachment> copies = posts.attachments.copiesOf(feed, held.post());
    Tally tally = new Tally(new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    Recipients list =
        Objects.requireNonNullElse(
            posts.feeds.entitlement.recipientsOf(feed, id.seq()), new Recipients(Map.of()));

    for (String device : list.names()) {
      // No message leaves its author before that has saved it, so its signature is a receipt.
      boolean isAuthor =
          device.equals(feed.author.name()) && !device.equals(self) && !posts.feeds.isVoid(feed);
      if (isAuthor
          || (storedBy(feed, device).contains(id.seq())
              && (copies.isEmpty()
                  || copies.stream().anyMatch(it -> partsAt(device, feed, it) >= it.parts())))) {
        tally.stored.add(device);
      } else if (posts.feeds.entitlement.isOwed(list, device)) {
        tally.waiting.add(device);
        copies.stream()
            .mapToLong(copy -> copy.bytesIn(partsAt(device, feed, copy)))
            .filter(bytes -> bytes > 0)
            .max()
            .ifPresent(bytes -> tally.fileBytes.put(device, bytes));
      }
    }
    if (!tally.waiting.isEmpty()) {
      want(feed, id.seq(), id.seq(), INTEREST_US).isAsked = true;
      for (Attachment copy : copies) {
        if (copy.parts() > 0 && posts.attachments.partsOf(feed, copy) instanceof Feed parts) {
          want(parts, 1, copy.parts(), INTEREST_US).isAsked = true;
        }
      }
    }
    return tally;
  }

  private long partsAt(String device, Feed ofMessage, Attachment copy) {
    return posts.attachments.partsOf(ofMessage, copy) instanceof Feed parts
            // Its holders have signed for parts that have since expired everywhere.
            && (parts.count > 0 || parts.had.size() == 0)
        ? storedBy(parts, device).size()
        : 0;
  }

  private Schedule want(Feed feed, long first, long last, long forUs) {
    Schedule schedule = schedules.computeIfAbsent(feed, _ -> new Schedule());
    schedule.wantedUntilUs = Math.max(schedule.wantedUntilUs, posts.records.nowUs() + forUs);
    if (schedule.wanted.firstAbsent(first) <= last) {
      schedule.wanted.add(first, last);
      schedule.hurry();
    }
    return schedule;
  }

  private Spans storedBy(Feed feed, String device) {
    if (device.equals(self)) {
      return feed.had;
    }
    return signed.of(feed).get(device) instanceof Signed(int generation, Spans stored)
            && !posts.records.successors.isLost(device, generation)
        ? stored
        : new Spans();
  }

  private Spans heldBy(Feed feed, String device) {
    return feed.doubted.contains(device) ? new Spans() : storedBy(feed, device);
  }

  /** Works out afresh which of this node's messages no device that still belongs has signed for. */
  void reviewHolders() {
    posts.feeds.allOf(self).forEach(this::reviewHolders);
  }

  private void reviewHolders(Feed feed) {
    if (feed.count > 0
        && posts.feeds.entitlement.find(feed.header.recipients()) instanceof Recipients list) {
      List<String> others =
          list.names().stream()
              .filter(name -> !name.equals(self) && posts.feeds.entitlement.isOwed(list, name))
              .toList();
      if (feed.isOfFormat2 || feed.mayLackHolders || others.size() < list.names().size() - 1) {
        feed.mayLackHolders = true;
        feed.unshared.remove(1, Spans.MAX_SEQ);
        feed.unshared.addAll(others.isEmpty() ? new Spans() : posts.rows.numbersIn(feed.key()));
        others.forEach(name -> feed.unshared.removeAll(heldBy(feed, name)));
      }
    }
  }

  void onReceipt(Digest id, long askedSeq, Receipt receipt) {
    Entitlement entitlement = posts.feeds.entitlement;
    if (posts.feeds.find(id) instanceof Feed feed
        && !receipt.device().equals(self)
        && entitlement.admits(feed, receipt.device())
        && entitlement.belonging().credentialOf(receipt.device()) instanceof Credential device
        && receipt.isSignedBy(device, id)) {
      if (feed.doubted.remove(device.name())) {
        signed.remove(feed, device.name());
      }
      if (signed.add(feed, device.name(), device.generation(), receipt.stored())) {
        if (entitlement.belonging().generations().containsKey(device.name())) {
          feed.unshared.removeAll(receipt.stored());
        }
        posts.feeds.touch(feed);
        if (schedules.get(feed) instanceof Schedule schedule) {
          schedule.gapUs = Math.min(schedule.gapUs, feed.isFile() ? FIRST_GAP_US : HANDOVER_US);
          if (feed.isFile() && !schedule.wanted.isEmpty()) {
            // It is still on its way to that device, and perhaps through it to others.
            schedule.wantedUntilUs = posts.records.nowUs() + INTEREST_US;
          }
        }
      }
      if (receipt.lowestCovered() <= askedSeq) {
        askBelow(feed, receipt);
      }
    }
  }

  /** A receipt has room for only so many ranges, so the lower ones take further polls. */
  private void askBelow(Feed feed, Receipt receipt) {
    if (receipt.lowestCovered() > 1 && schedules.get(feed) instanceof Schedule schedule) {
      Spans lacking = feed.unshared.copy();
      lacking.addAll(schedule.wanted);
      lacking.removeAll(storedBy(feed, receipt.device()));
      lacking.remove(receipt.lowestCovered(), Spans.MAX_SEQ);
      if (!lacking.isEmpty()) {
        var _ = polls.ask(feed.id, lacking.last(), receipt.device()::equals);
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

  /** Views that keep changing must not undo the polls' back-off, or those fill a thin link. */
  void onNeighbours() {
    long nowUs = posts.records.nowUs();
    hurryGapUs = nowUs - changedUs > LONGEST_GAP_US ? 0 : hurryGapUs;
    changedUs = nowUs;
    if (nowUs < hurriedUs + hurryGapUs) {
      return;
    }
    hurriedUs = nowUs;
    hurryGapUs = Math.clamp(2 * hurryGapUs, FIRST_GAP_US, LONGEST_GAP_US);
    schedules.values().forEach(Schedule::hurry);
    backlog.hurry();
  }

  /** Only a client's question keeps the polls for such a feed going by themselves. */
  void onPagedOut() {
    schedules
        .entrySet()
        .removeIf(each -> !each.getValue().isAsked && !posts.feeds.isInMemory(each.getKey()));
    unpolled.removeIf(feed -> !posts.feeds.isInMemory(feed));
  }

  /** Whether some message of this node's own may be on no other disk. */
  public boolean isSoleHolder() {
    return posts.feeds.hasUnsharedPagedOut()
        || posts.feeds.inMemoryOf(self).stream().anyMatch(Feed::isUnshared);
  }

  /** Sends the polls that are due, and returns when more will be. */
  long advance() {
    long nowUs = posts.records.nowUs();
    if (nowUs >= unaskedUs) {
      unaskedUs = NEVER;
      unpolled.forEach(feed ->
          want(feed, feed.had.last(), feed.had.last(), feed.isFile() ? INTEREST_US : FIRST_GAP_US));
      unpolled.clear();
    }
    long backlogUs = pollBacklog(nowUs);
    for (Feed feed : posts.feeds.inMemoryOf(self)) {
      if (feed.isUnshared() && !schedules.containsKey(feed)) {
        schedules.computeIfAbsent(feed, _ -> new Schedule()).dueUs = nowUs + HANDOVER_US;
        if (feed.isFile()) {
          onSent(feed);
        }
      }
    }
    schedules
        .entrySet()
        .removeIf(each -> nowUs >= each.getValue().wantedUntilUs && !each.getKey().isUnshared());
    long nextUs = Math.min(unaskedUs, backlogUs);
    for (Map.Entry<Feed, Schedule> each : schedules.entrySet()) {
      Schedule schedule = each.getValue();
      schedule.isAsked &= nowUs < schedule.wantedUntilUs;
      if (nowUs >= schedule.dueUs) {
        schedule.onPolled(poll(each.getKey(), schedule, nowUs), nowUs);
      }
      nextUs = Math.min(nextUs, schedule.dueUs);
    }
    return nextUs;
  }

  /** Returns when the next poll for the feeds that are paged out is due. */
  private long pollBacklog(long nowUs) {
    if (exchange.partners().isEmpty()) {
      return NEVER;
    }
    if (nowUs >= backlog.dueUs && posts.feeds.hasUnsharedPagedOut()) {
      int asked = 0;
      for (Feed feed : posts.feeds.allOf(self)) {
        asked += feed.isUnshared() && !schedules.containsKey(feed) ? poll(feed, backlog, nowUs) : 0;
      }
      backlog.onPolled(asked, nowUs);
    }
    // Those that are in memory now may be paged out before their own polls are due.
    return backlog.dueUs > nowUs && isSoleHolder() ? backlog.dueUs : NEVER;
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
              || !posts.feeds.entitlement.admits(feed, member)) {
            return false;
          }
          Spans lacking = wanted.copy();
          lacking.removeAll(heldBy(feed, member));
          return !lacking.isEmpty();
        });
  }

  /** Returns whether anything had changed. */
  boolean save() {
    return signed.save();
  }
}
