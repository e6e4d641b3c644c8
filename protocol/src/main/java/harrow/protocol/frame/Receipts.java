package harrow.protocol.frame;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the members who answer from one view have tagged of its last entries (A4). Adding needs no
 * key, so a parent that was never in that view sums them too.
 *
 * @param needs of the signers who still wait for outcomes
 */
public record Receipts(long view, Signers signers, List<TagSum> sums, List<Need> needs) {
  /** For one frame. What does not fit is left out, and is proved in the next view instead (A5). */
  public static final int MAX_WEIGHT = 24 << 10;

  /** For one member's answer, so that its sums fit beside the needs. */
  public static final int MAX_SUMS = 1024;

  private static final int MAX_VIEWS = 256;

  /**
   * A sender needs the sum at that position to give its outcomes.
   *
   * @param sender the low bits of its incarnation, since the root may not know its old place
   * @param position 0 if no sum of the old view will do
   */
  public record Need(int sender, long position) {
    public static int keyOf(Member member) {
      return (int) member.incarnation() & 0xff_ffff;
    }
  }

  /** One for each view among them, as far as they fit a frame. */
  public static List<Receipts> sum(List<Receipts> all) {
    Map<Long, Receipts> byView = new LinkedHashMap<>();
    all.forEach(each -> byView.merge(each.view, each, Receipts::plus));
    List<Receipts> fitting = new ArrayList<>();
    int room = MAX_WEIGHT;
    for (Receipts whole : byView.values()) {
      Receipts kept = whole.weight() <= room ? whole : whole.with(List.of(), whole.needs);
      int weight = kept.weight();
      if (weight <= room && fitting.size() < MAX_VIEWS) {
        room -= weight;
        fitting.add(kept);
      }
    }
    return fitting;
  }

  /** Only the positions that both have tagged remain. */
  private Receipts plus(Receipts other) {
    Map<Long, TagSum> theirs = new HashMap<>();
    other.sums.forEach(each -> theirs.put(each.position(), each));
    List<TagSum> common = new ArrayList<>();
    for (TagSum ours : sums) {
      if (theirs.get(ours.position()) instanceof TagSum match) {
        common.add(
            new TagSum(ours.sender(), ours.position(), TagSum.plus(ours.sum(), match.sum())));
      }
    }
    List<Need> allNeeds = new ArrayList<>(needs);
    allNeeds.addAll(other.needs);
    return new Receipts(view, signers.plus(other.signers), common, allNeeds);
  }

  /** Without the sums up to that position. */
  public Receipts after(long position) {
    return with(sums.stream().filter(each -> each.position() > position).toList(), needs);
  }

  /** At the root: each sender's last sum, and the needs that none of those meets. */
  public Receipts matched() {
    Map<Integer, TagSum> last = new LinkedHashMap<>();
    sums.forEach(each -> last.put(each.sender(), each));
    Set<Long> met = new HashSet<>();
    last.values().forEach(each -> met.add(each.position()));
    return with(
        List.copyOf(last.values()),
        needs.stream().filter(need -> !met.contains(need.position)).toList());
  }

  /** The members of that roster who have a need among these. */
  public static BitSet needyIn(Roster roster, List<Receipts> all) {
    Set<Integer> keys = new HashSet<>();
    all.forEach(each -> each.needs.forEach(need -> keys.add(need.sender)));
    return roster.placesOf(
        roster.members().stream().filter(member -> keys.contains(Need.keyOf(member))).toList());
  }

  /** Of the root's totals, those for the senders in a branch that answered with these. */
  public static List<Receipts> forBranch(List<Receipts> totals, List<Receipts> answered) {
    List<Receipts> share = new ArrayList<>();
    for (Receipts part : answered) {
      if (of(totals, part.view) instanceof Receipts total) {
        List<TagSum> theirs =
            total.sums.stream().filter(each -> part.signers.countOf(each.sender()) > 0).toList();
        if (!theirs.isEmpty()) {
          share.add(total.with(theirs, List.of()));
        }
      }
    }
    return share;
  }

  public static @Nullable Receipts of(List<Receipts> all, long view) {
    return all.stream().filter(each -> each.view == view).findFirst().orElse(null);
  }

  private Receipts with(List<TagSum> otherSums, List<Need> otherNeeds) {
    return new Receipts(view, signers, otherSums, otherNeeds);
  }

  private int weight() {
    Writer out = new Writer(64);
    write(out);
    return out.size() + signers.weight();
  }

  void write(Writer out) {
    signers.write(out.id(view));
    out.list(sums, TagSum::write)
        .list(needs, (need, w) -> w.fixed(need.sender, 3).number(need.position));
  }

  static List<Receipts> readAll(Reader in) {
    return sum(in.list(MAX_VIEWS, Receipts::read));
  }

  private static Receipts read(Reader in) {
    return new Receipts(
        in.id(),
        Signers.read(in),
        in.list(MAX_SUMS, TagSum::read),
        in.list(MAX_WEIGHT, each -> new Need((int) each.fixed(3), each.number())));
  }
}
