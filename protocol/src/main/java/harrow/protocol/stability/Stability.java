package harrow.protocol.stability;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.frame.Digest;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Sites;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * Who has delivered what in one view, as one member knows it (O4, A1 to A4).
 *
 * <p>It knows two things. What is <em>stable</em> is its parent's word, and only frees memory and
 * paces the sequencer. What is <em>proved</em> it has checked itself, and only that gives outcomes.
 */
public final class Stability {
  /** One member's place in one view. */
  public record Scope(
      Station station,
      Links links,
      String group,
      long view,
      Roster roster,
      int me,
      int sequencer) {}

  /** A round trip's worth of a group that sends some hundreds of messages a second. */
  private static final int LATEST_TAGS = 64;

  private final Scope scope;
  private final Keyring keys;
  private final History history;
  private final Subtree subtree;
  private final TotalRouter router;
  private final Tracer tracer;
  private final Verifier verifier;
  private final Sites sites;
  private final Slack slack;
  private final SiteCollector collector;
  private final SiteSender siteSender;
  private final LongToIntFunction senderAt;
  private long stable = -1;
  private boolean congested;

  /** How far totals have been made for the members that move on together (A11). */
  private long totalled;

  /** The function gives the sender of any delivered entry that is not yet stable. */
  public Stability(Scope scope, byte[] commitment, LongToIntFunction senderAt) {
    this.scope = scope;
    this.senderAt = senderAt;
    keys = new Keyring(scope.station, scope.roster, scope.me);
    history = new History(keys, commitment, scope.roster.size(), scope.me);
    sites = new Sites(scope.roster);
    BitSet site = sites.members(sites.of(scope.me));
    subtree = new Subtree(scope.me, site, history.tags());
    router = new TotalRouter(scope.view, subtree);
    tracer = new Tracer(scope, keys, subtree);
    verifier = new Verifier(scope.station.counters, keys, scope.roster.everyone(), tracer);

    slack = new Slack(scope, subtree, site);
    collector = new SiteCollector(scope, subtree, verifier);
    siteSender = new SiteSender(scope, sites, subtree, history.tags(), collector);
  }

  /**
   * Takes over from the view before. Those are the members of this one that it listed too. Returns
   * whether any site is new.
   */
  public boolean follow(Stability old, BitSet stayers) {
    boolean hasNewSites =
        IntStream.range(0, sites.count())
            .anyMatch(site -> !sites.members(site).intersects(stayers));
    slack.follow(old.slack, hasNewSites);
    return hasNewSites;
  }

  /**
   * The next entry has been delivered.
   *
   * @param own whether this member waits to have it proved
   * @param withhold whether this member refuses to vouch for the history so far (A7)
   */
  public void onDelivered(Entry entry, boolean own, boolean withhold) {
    byte[] hash = history.append(entry, withhold);
    if (own) {
      verifier.expect(history.length(), hash);
    }
  }

  /** Acknowledges all that is delivered, as far as it can be tagged. */
  public void acknowledge() {
    subtree.acknowledge(history.tag());
  }

  /** Takes a frame from the member at that place. */
  public void receive(Channel from, int place, ReceiptFrame frame, boolean fromParent) {
    switch (frame) {
      case ReceiptFrame.Ack ack -> {
        require(
            ack.signers().areAmong(scope.roster.size()) && ack.signers().countOf(place) > 0,
            "signers must be members, and include their sender");
        subtree.onAck(from, ack);
      }
      case ReceiptFrame.Totals totals
          when fromParent && totals.signers().areAmong(scope.roster.size()) -> {
        totals.sums().forEach(sum -> route(totals.signers(), sum));
        onStable(totals.stable());
      }
      case ReceiptFrame.Totals _ -> {}
      case ReceiptFrame.Slack word -> slack.receive(from, word.room(), fromParent);
      case ReceiptFrame.SiteSums part -> collector.onSums(part.checksum(), part.sums());
      case ReceiptFrame.EarlyTotals early ->
          collector.passDown(fromParent ? early.sums() : List.of());
      case ReceiptFrame.Trace trace -> tracer.onTrace(from, trace.position());
      case ReceiptFrame.Parts parts -> tracer.onParts(place, parts.position(), parts.parts());
    }
  }

  /** A parent says that so much is stable, or the sequencer's pace shows it. */
  public void onStable(long position) {
    stable = Math.max(stable, Math.min(position, subtree.acknowledgedByMe()));
    subtree.onStable(stable);
  }

  /** Makes the totals if all members are in this subtree, and checks this member's own. */
  public void settle() {
    if (subtree.covered().cardinality() == scope.roster.size()) {
      onStable(0);
      long acknowledged = subtree.acknowledged();
      if (acknowledged > stable
          && subtree.signers().places().nextClearBit(0) >= scope.roster.size()) {
        lastSums(0).forEach(sum -> route(subtree.signers(), sum));
        onStable(acknowledged);
      }
    }
  }

  /**
   * A11: makes the totals if just those members are in this subtree, and sends totals on. Nothing
   * becomes stable by them, since the others may yet need the entries.
   */
  public void passTotalsOf(BitSet movers) {
    if (subtree.acknowledged() > totalled && subtree.signers().places().equals(movers)) {
      lastSums(totalled).forEach(sum -> route(subtree.signers(), sum));
      totalled = subtree.acknowledged();
    }
    if (router.poll(stable, congested)) {
      scope.station.agenda.soon();
    }
  }

  /**
   * The subtree's sum for each sender's last entry after that, if all of it has acknowledged it.
   */
  private List<TagSum> lastSums(long after) {
    List<TagSum> sums = new ArrayList<>();
    BitSet seen = new BitSet();
    for (long position = subtree.acknowledged(), start = Math.max(after, subtree.start());
        position > start;
        position--) {
      int sender = senderAt.applyAsInt(position);
      if (!seen.get(sender)) {
        seen.set(sender);
        sums.add(new TagSum(sender, position, subtree.sumAt(position)));
      }
    }
    return sums;
  }

  /** V21: the subtree's sums, with those needs and one for each sender that they leave short. */
  public Receipts totalsSoFar(List<Receipts.Need> others) {
    List<TagSum> sums = lastSums(0).stream().limit(Receipts.MAX_SUMS).toList();
    Map<Integer, Long> last = new TreeMap<>();
    for (long position = Math.max(0, stable) + 1; position <= history.length(); position++) {
      last.put(senderAt.applyAsInt(position), position);
    }
    sums.forEach(sum -> last.remove(sum.sender(), sum.position()));
    List<Receipts.Need> needs = new ArrayList<>(others);
    last.keySet().stream()
        .filter(sender -> sender < scope.roster.size())
        .forEach(sender -> needs.add(needOf(sender, 0)));
    return new Receipts(scope.view, subtree.signers(), sums, needs);
  }

  /** V21: what this member adds to an early answer. */
  public Receipts earlyReceipts(boolean needsNextView) {
    return new Receipts(
        scope.view,
        Signers.of(scope.me),
        List.of(),
        needsNextView ? List.of(needOf(scope.me, 0)) : List.of());
  }

  private Receipts.Need needOf(int place, long position) {
    return new Receipts.Need(Receipts.Need.keyOf(scope.roster.get(place)), position);
  }

  private void route(Signers signers, TagSum sum) {
    if (sum.sender() == scope.me) {
      verifier.offer(signers, sum);
    } else if (sum.sender() < scope.roster.size() && sum.position() <= history.length()) {
      router.offer(signers, sum);
    }
  }

  /** Checks this member's latest total, and returns how far its entries are proved. */
  public long verify() {
    verifier.poll();
    return verifier.proved();
  }

  /** The same without checking anything new. */
  public long proved() {
    return verifier.proved();
  }

  /** Sends the totals on, with word of any congestion. */
  public void poll(boolean congestedNow) {
    congested = congestedNow;
    collector.onStable(stable);
    slack.poll(congested);
    if (slack.everywhere() == ReceiptFrame.Room.PROCESSORS) {
      siteSender.poll(stable, senderAt);
    }
    if (router.poll(stable, congested)) {
      scope.station.agenda.soon();
    }
    tracer.poll();
    if (isSettled()) {
      keys.prepare();
    }
  }

  public AckSender acksTo(Channel parent) {
    return new AckSender(scope.view, subtree, slack, parent, () -> congested);
  }

  /** What this member's outcomes still wait for when its view ends. */
  public enum Wait {
    NOTHING,
    /** Proof of its entries that have been numbered. */
    RECEIPTS,
    /** Proof that the others have stopped at the cut, which only the next view can give. */
    NEXT_VIEW
  }

  /** A4: what this member adds to its answer to a roll call. */
  public Receipts receipts(Wait wait) {
    long needed =
        wait == Wait.RECEIPTS && keys.covers(scope.roster.everyone()) ? verifier.lastUnproved() : 0;
    Receipts.Need need = needOf(scope.me, needed);
    return new Receipts(
        scope.view,
        Signers.of(scope.me),
        lastTags(),
        wait == Wait.NOTHING ? List.of() : List.of(need));
  }

  /**
   * The tags of the latest entries, and of each sender's last before those. Members have delivered
   * nearly the same, so they mostly have each sender's last entry below the floor in common.
   */
  private List<TagSum> lastTags() {
    List<TagSum> tags = new ArrayList<>();
    BitSet seen = new BitSet();
    long end = history.tag();
    long start = Math.max(stable, history.tags().start());
    for (long position = end; position > start && tags.size() < Receipts.MAX_SUMS; position--) {
      int sender = senderAt.applyAsInt(position);
      if (!seen.get(sender)) {
        seen.set(sender, position <= end - LATEST_TAGS);
        tags.add(new TagSum(sender, position, history.tags().get(position)));
      }
    }
    return tags.reversed();
  }

  /** A4: a child's receipts, with the sums that it left out because it had sent them already. */
  public Receipts complete(Channel child, Receipts abridged, Receipts own) {
    List<TagSum> sums = new ArrayList<>(abridged.sums());
    for (Branch branch : subtree.branches()) {
      if (branch.link == child
          && abridged.view() == scope.view
          && branch.signers().equals(abridged.signers())) {
        own.sums().stream()
            .filter(tag -> branch.sums().holds(tag.position()))
            .forEach(tag ->
                sums.add(
                    new TagSum(tag.sender(), tag.position(), branch.sums().get(tag.position()))));
      }
    }
    return new Receipts(abridged.view(), abridged.signers(), sums, abridged.needs());
  }

  /** A4: how far the install's receipts prove that those members have delivered, or 0. */
  public long provedBy(List<Receipts> installed, BitSet movers) {
    if (Receipts.of(installed, scope.view) instanceof Receipts receipts) {
      for (TagSum sum : receipts.sums()) {
        if (sum.sender() == scope.me) {
          return verifier.proves(movers, receipts.signers(), sum) ? sum.position() : 0;
        }
      }
    }
    return 0;
  }

  /** A11: the same by the totals that have come since. */
  public long provedFor(BitSet movers) {
    return Math.max(verify(), verifier.provedFor(movers));
  }

  /** A6: whether this member's entries are all stable, so that their totals should have come. */
  public boolean isPastOwnEntries() {
    return verifier.lastUnproved() <= stable;
  }

  /** Whether any entry of this member's has been delivered. */
  public boolean hasOwnEntries() {
    return verifier.proved() > 0 || verifier.lastUnproved() > 0;
  }

  /** Whether a total has come that cannot be checked yet. */
  public boolean awaitsKeys() {
    return verifier.awaitsKeys();
  }

  /** Whether credentials that it lacks are still arriving. */
  public boolean isLearningKeys() {
    return keys.isGrowing();
  }

  /** How many entries every member is said to have delivered, or -1 until all have installed. */
  public long stable() {
    return stable;
  }

  public boolean isSettled() {
    return stable >= 0;
  }

  /** A10: whether the view's uplinks have room for work that only saves time. */
  public boolean hasSlack() {
    return slack.everywhere() != ReceiptFrame.Room.NONE;
  }

  public Digest digest() {
    return history.digest();
  }

  public Subtree subtree() {
    return subtree;
  }

  public long weight() {
    return subtree.weight() + router.weight() + collector.weight();
  }
}
