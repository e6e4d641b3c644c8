package harrow.protocol.overlay;

import static java.util.Objects.requireNonNullElse;

import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Machine;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rank for which a joiner stands if it has no label (T1). Its site's name is then a matter of
 * chance, which it may be slow to find, and a takeover stops the whole group just when more views
 * are due. So it takes over only a group that is silent. One that is starved (T13) or whose link
 * flaps (T16) stands aside as well.
 */
public final class Candidacy {
  /** The worst of so many names nearly always ranks below every real site. */
  private static final int NAMES_TRIED = 256;

  /** Of so many, one nearly always ranks above a hundred real sites. */
  private static final int NAMES_TRIED_BY_ROOT = 2048;

  /**
   * How a member has asked to be listed.
   *
   * @param site the name or alias that it gave
   * @param found what its site was called then
   * @param relieved whether it stood aside alone, so that nobody's messages go through its full
   *     processor
   */
  private record Listing(String site, String found, boolean relieved) {}

  private final Station station;
  private final Tree tree;
  private boolean provisional;

  /** It is fixed by the first answer, since a rank that moved later might move the root. */
  private Machine machine = Machine.ORDINARY;

  /** Whether the view that it is about to make as a root has the deadline of a split. */
  private boolean splits;

  private int viewSize;

  private final Flaps flaps = new Flaps();

  private @Nullable Listing answered;

  /** Only this moves its rank in the tree. An answer may lead to no view. */
  private @Nullable Listing installed;

  public Candidacy(Station station, Tree tree) {
    this.station = station;
    this.tree = tree;
    provisional = station.label().isEmpty();
  }

  /** Until a view lists it, a member's rank follows what it learns of its site. */
  public void rankAsJoiner(UplinkClass uplink) {
    machine = answered == null ? Machine.of(station.load) : machine;
    long rank = rankOf(station.contact(), uplink);
    boolean unfit =
        !station.knowsItsSite()
            || station.isSiteStarting()
            || (station.label().isEmpty() && station.agenda.level().isStarved());
    provisional = unfit || (provisional && !(wouldDisplace(rank) && hangsFromASilentView()));
    // The root is waiting for a nominee to take over.
    provisional &= uplink != UplinkClass.NOMINATED || station.agenda.level().isStarved();
    tree.rerank(provisional ? Rank.provisional(rank) : rank, true);
  }

  /** That view has been installed, without those members, who did not leave. */
  public void onInstalled(Roster roster, List<Member> lost) {
    flaps.onView(station.nowUs(), roster, lost);
    installed = answered;
    viewSize = roster.size();
  }

  /**
   * This root is about to make a view of that tree. After a split it keeps its place however
   * starved it is (T13): the deadline has no room for a second view from so slow a node, its load
   * falls with its members, and the heal will give it another chance. The loss of one member is a
   * split too, unless another has come. Under churn every view of so slow a root loses somebody.
   */
  public void onCall(Report summary) {
    int staying = summary.covered().cardinality();
    boolean gains = summary.need() != Need.NONE && summary.size() > staying;
    splits = viewSize - staying > (gains ? 1 : 0);
  }

  /**
   * How to be listed in the next view. A root that moved only because a site has a new name would
   * cost a second view, for which no deadline has time. So one that would displace the root stands
   * aside: it gives its site an alias that ranks last, and its neighbours choose the same. A root
   * that would fall takes an alias that ranks as it did.
   *
   * @param inUse whether the group has carried a message. If not, a better root is not worth a
   *     second view
   */
  public Contact listedAs(Contact contact, UplinkClass uplink, boolean inUse) {
    long rank = rankOf(contact, uplink);
    Listing last =
        installed != null
            ? installed
            : requireNonNullElse(answered, new Listing(contact.site(), contact.site(), false));
    Contact former = contact.inSite(last.site());
    boolean renamed = !former.equals(contact);
    Contact listed = contact;
    boolean mayStandAside = !tree.isRoot() || (inUse && !splits && station.agenda.staysStarved());
    boolean relieved =
        station.agenda.isChronicallyStarved()
            && (last.relieved() || (mayStandAside && hasFitterChild()));
    if (relieved) {
      listed =
          last.relieved()
              ? former
              : worstAlias(contact.inSite(contact.name()), uplink, NAMES_TRIED, Long.MAX_VALUE);
    } else if (inUse && flaps.areRecent(station.nowUs())) {
      listed = worstAlias(contact, uplink, NAMES_TRIED, Long.MAX_VALUE);
    } else if (installed != null && !tree.isSure()) {
      // V21: the call is early, and its root is not yet the tree's.
      answered = installed;
      return former;
    } else if ((provisional || renamed) && wouldDisplace(rank)) {
      // A better class of uplink is meant to move the root.
      Contact aside = worstAlias(contact, uplink, NAMES_TRIED, Long.MAX_VALUE);
      listed = wouldDisplace(rankOf(aside, uplink)) ? contact : aside;
    } else if (renamed && tree.isRoot() && rankOf(former, uplink) < rank) {
      listed =
          contact.site().equals(last.found())
              ? former
              : worstAlias(contact, uplink, NAMES_TRIED_BY_ROOT, rankOf(former, uplink));
    }
    answered = new Listing(listed.site(), contact.site(), relieved);
    return listed;
  }

  /**
   * T13: whether a member hangs from it who could relay in its place. A far one counts too, since a
   * starved node cannot tell its own delays from distance.
   */
  private boolean hasFitterChild() {
    long fit =
        tree.children().stream()
            .filter(each -> !each.link.peerLevel().isStarved())
            .filter(each -> !tree.isRoot() || station.nowUs() - each.starvedUs > Promised.SPLIT_US)
            .count();
    // Where all are overloaded one has a quiet moment now and then, and a root's move costs a view.
    return fit > (tree.isRoot() ? tree.children().size() / 2 : 0);
  }

  /** The worst of so many that ranks no worse than that, or else the contact itself. */
  private Contact worstAlias(Contact contact, UplinkClass uplink, int tries, long worstRank) {
    long site = Rank.ofNode(contact.site());
    return IntStream.range(0, tries)
        .mapToObj(i -> contact.inSite("~" + Long.toString(site + i, Character.MAX_RADIX)))
        .filter(alias -> rankOf(alias, uplink) <= worstRank)
        .max(Comparator.comparingLong(alias -> rankOf(alias, uplink)))
        .orElse(contact);
  }

  private long rankOf(Contact contact, UplinkClass uplink) {
    return Rank.on(machine, Rank.behind(uplink, Rank.of(tree.group(), contact)));
  }

  public Machine machine() {
    return machine;
  }

  /** T17: whoever is listed in a nominee's site then rises to its class. */
  private boolean wouldDisplace(long rank) {
    long root = tree.place().root();
    long risen = Rank.behind(UplinkClass.NOMINATED, rank);
    return tree.parent() != null
        && !Rank.isProvisional(root)
        && (Rank.sameSite(risen, root) ? risen : rank) < root;
  }

  private boolean hangsFromASilentView() {
    return tree.parent() instanceof Tree.Edge parent
        && parent.lead instanceof Lead lead
        && lead.view() != 0
        && lead.held() == 0;
  }
}
