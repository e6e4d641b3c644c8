package harrow.protocol.stability;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Sites;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends this site's sums straight to the head of each entry's sender (A9). It does so at the member
 * from which the whole site hangs. Sums that go on up the tree with other sites' in them are of no
 * use for that, so each member below which another site hangs sends its own part of this one.
 */
final class SiteSender {
  private final Stability.Scope scope;
  private final Sites sites;
  private final BitSet site;
  private final Subtree subtree;
  private final SumWindow own;
  private final SiteCollector collector;
  private final List<Branch> near = new ArrayList<>(0);
  private final @Nullable Channel[] heads;
  private int reviewed = -1;
  private boolean speaks;
  private int checksum;
  private long sent;

  SiteSender(
      Stability.Scope scope, Sites sites, Subtree subtree, SumWindow own, SiteCollector collector) {
    this.scope = scope;
    this.sites = sites;
    this.subtree = subtree;
    this.own = own;
    this.collector = collector;
    site = sites.members(sites.of(scope.me()));
    heads = new Channel[Math.min(sites.count(), SiteCollector.MAX_SITES)];
  }

  void poll(long stable, LongToIntFunction senderAt) {
    if (sites.count() == 1 || sites.count() > heads.length || !speaksForSite()) {
      return;
    }
    long after = Math.max(Math.max(sent, stable), own.start());
    long upTo = subtree.acknowledgedByMe();
    for (Branch branch : near) {
      after = Math.max(after, branch.sums().start());
      upTo = Math.min(upTo, branch.acknowledged());
    }
    if (upTo > after) {
      send(after, upTo, senderAt);
      sent = upTo;
    }
  }

  private boolean speaksForSite() {
    if (reviewed != subtree.changes()) {
      reviewed = subtree.changes();
      near.clear();
      Signers signers = Signers.of(scope.me());
      boolean hasGuests = false;
      for (Branch branch : subtree.branches()) {
        if (branch.leavesSite) {
          hasGuests = true;
        } else if (branch.counts) {
          near.add(branch);
          signers = signers.plus(branch.signers());
        }
      }
      speaks = hasGuests || signers.equals(Signers.of(site));
      checksum = speaks ? signers.checksum() : 0;
    }
    return speaks;
  }

  private void send(long after, long upTo, LongToIntFunction senderAt) {
    Map<Integer, List<TagSum>> bySite = new TreeMap<>();
    // The tree is the shortest way to the root's own site.
    int rootsSite = sites.of(scope.sequencer());
    for (long position = after + 1; position <= upTo; position++) {
      int sender = senderAt.applyAsInt(position);
      if (sender < scope.roster().size() && sites.of(sender) != rootsSite) {
        bySite
            .computeIfAbsent(sites.of(sender), _ -> new ArrayList<>())
            .add(new TagSum(sender, position, sumAt(position)));
      }
    }
    bySite.forEach((other, sums) -> {
      if (sites.head(other) == scope.me()) {
        collector.onSums(checksum, sums);
      } else {
        ReceiptFrame.sendEarly(
            headOf(other), sums, some -> new ReceiptFrame.SiteSums(scope.view(), checksum, some));
      }
    });
  }

  private long sumAt(long position) {
    long sum = own.get(position);
    for (Branch branch : near) {
      sum = TagSum.plus(sum, branch.sums().get(position));
    }
    return sum;
  }

  private Channel headOf(int other) {
    Channel link = heads[other];
    if (link == null) {
      Member head = scope.roster().get(sites.head(other));
      heads[other] = link = scope.links().to(head.contact());
      link.expectRun(head.origin().run());
    }
    return link;
  }
}
