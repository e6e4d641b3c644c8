package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a member's parent. It is a path-vector spanning tree, as in RPL: the best {@link Offer}
 * wins, and a path that lists a member cannot carry it. A member moves for three reasons.
 *
 * <ul>
 *   <li>Its parent is suspect (T5). It searches at once, while the fade is still being ridden out,
 *       so the tree is mended by the time of the verdict.
 *   <li>It has met a tree with a better root (T6).
 *   <li>All is well, and it is not under its ideal parent (T2).
 * </ul>
 */
public final class ParentSelector {
  private static final long MAX_RETRY_US = 3 * Promised.HEAL_US;

  /** How many of those whom a search would try first are dialled beforehand. */
  private static final int STANDBYS = 2;

  /** One of them is the root, so the members of a large group take turns, this far apart. */
  private static final long DIAL_GAP_US = Promised.FADE_US / 5;

  /**
   * A neighbour that answers within this time is preferred to a sure way. A later move would be to
   * a member that may have answered the roll call meanwhile.
   */
  private static final long SETTLING_US = 4 * Sweep.WAVE_US;

  private final Agenda agenda;
  private final Links links;
  private final Tree tree;
  private final Offers offers;
  private final Set<Link> ruledOut = new HashSet<>();
  private final Neighbourhood neighbourhood;
  private @Nullable Shape shape;
  private @Nullable Member listed;
  private @Nullable Member ideal;
  private @Nullable Sweep search;
  private long searchUs;

  /** The root that made the view. New ranks may have made another its best, which is no loss. */
  private long viewsMaker;

  /** When the view was installed. Its root may not have heard of any offer from before. */
  private long viewUs = LONG_AGO;

  /** The way to the root of a parent that has left politely, until it has had time to answer. */
  private @Nullable Place leaversWay;

  private long triedIdealUs = LONG_AGO;
  private boolean approaching;
  private long retryUs;
  private long standbysUs = NEVER;

  public ParentSelector(Station station, Links links, Tree tree, Offers offers) {
    agenda = station.agenda;
    neighbourhood = new Neighbourhood(station, links);
    this.links = links;
    this.tree = tree;
    this.offers = offers;
  }

  /** A new view has brought a new roster, in which that is the ideal parent. */
  public void reshape(Shape newShape, @Nullable Member parent) {
    shape = newShape;
    viewUs = agenda.nowUs();
    viewsMaker = tree.place().root();
    neighbourhood.onView();
    aimAt(parent);
    search = null;
    leaversWay = null;
    ruledOut.clear();
    standbysUs = agenda.nowUs() + Promised.SPLIT_US / 2 + newShape.likelierHeads() * DIAL_GAP_US;
  }

  /** T13: loads have changed, and that is now the ideal parent. */
  void prefer(@Nullable Member parent) {
    aimAt(parent);
  }

  private void aimAt(@Nullable Member parent) {
    ideal = listed = parent;
    triedIdealUs = LONG_AGO;
    approaching = false;
    retryUs = Promised.FADE_US;
  }

  /**
   * If that is the ideal parent, the search tries its ancestors first. A member that hangs
   * elsewhere may do so because it cannot reach them.
   */
  void onLeft(Link leaver) {
    if (tree.parent() instanceof Tree.Edge parent
        && parent.link == leaver
        && parent.place.sure()
        && ideal != null
        && ideal.name().equals(leaver.name())) {
      leaversWay = parent.place;
    }
  }

  /** That node has refused us, or left. */
  public void ruleOut(Link link) {
    ruledOut.add(link);
    offers.withdraw(link);
  }

  /**
   * The view is the one that is open here, or 0. A move would lose a roll call under way.
   *
   * @param unanswered whether this member has been called, and has yet to answer
   */
  public void poll(long view, boolean inRollCall, boolean unanswered) {
    offers.poll();
    Tree.Edge parent = tree.parent();
    if (unanswered && offerOfTheRest() instanceof Offer offer) {
      tree.attach(offer);
      moveToBackup(parent);
      return;
    }
    if (inRollCall && tree.backup() != null) {
      return;
    }
    // A search is not over until a parent has taken us that is sure of its own way to a root.
    boolean adrift = search != null && parent != null && !parent.place.sure() && !inRollCall;
    if (tree.isSearching() || adrift || (parent != null && offers.isInDoubt(parent.link))) {
      replace(parent);
    } else if (parent == null || parent.lead != null) {
      ruledOut.clear();
      leaversWay = null;
      if (search != null) {
        search = null;
        if (tree.backup() instanceof Tree.Edge backup
            && backup.place.surestRoot() < tree.place().root()
            && backup.place.sure()
            && !backup.link.isSuspect()) {
          // The parent has settled for a worse root than the search has found.
          moveToBackup(parent);
          return;
        }
        tree.dropBackup();
      }
      if (!inRollCall && parent != null && offers.shortcut(parent) instanceof Offer shortcut) {
        // Whoever invites us is waiting, and its roll call may have passed our parent by.
        tree.attach(shortcut);
        tree.promote();
        if (!parent.place.sure()) {
          offers.invitePressingly(parent.link);
        }
      } else if (!inRollCall && !merge(parent) && parent != null) {
        improve(parent, parent.view == view ? view : 0);
      }
    }
  }

  /** Whether a member that has been called will give the call up, unless it answers first. */
  public boolean isAboutToCross() {
    return offerOfTheRest() != null;
  }

  /** The rest of our view can be reached after all, so a roll call without it is better lost. */
  private @Nullable Offer offerOfTheRest() {
    Offer best = offers.betterTree(this::isFromTheRest);
    return best != null && offers.isTwoWay(best) ? best : null;
  }

  private boolean isFromTheRest(Offer offer) {
    boolean fromRootToRoot = tree.isRoot() && offer.place().sure() && offer.rank() == offer.root();
    return (offer.isFirmInvitation() || fromRootToRoot)
        && shape != null
        && shape.lists(offer.link().name(), offer.link().run());
  }

  /** Whether a search has gone past the local network with no better member in it. */
  boolean headsItsSite() {
    return search != null && agenda.due(searchUs + Sweep.WAVE_US) && !hasNearParent();
  }

  /** Whether the parent, or the backup that may replace it, is of this site. */
  boolean hasNearParent() {
    Tree.Edge edge = tree.backup() != null ? tree.backup() : tree.parent();
    return edge != null && !edge.link.isFar() && !offers.isInDoubt(edge.link);
  }

  /** Whether a search has found nobody so far, so that this member may soon be the root. */
  boolean findsNobody() {
    Link parent = tree.parentLink();
    return headsItsSite()
        && tree.backup() == null
        && (parent == null || parent.isSuspect())
        && (isNextInLine() || (search != null && !search.isNarrow()));
  }

  /** Whether only the root's site outranks this one, so that others will look for it. */
  private boolean isNextInLine() {
    if (shape == null) {
      return true;
    }
    long root = shape.root().rank();
    return shape.betters().stream()
        .allMatch(better ->
            Rank.sameSite(better.rank(), root) || Rank.sameSite(better.rank(), tree.rank()));
  }

  private void replace(Tree.@Nullable Edge parent) {
    if (search == null) {
      search = new Sweep(agenda, links, shape == null ? "" : shape.me().contact().site());
      searchUs = agenda.nowUs();
    }
    Tree.Edge backup = tree.backup();
    boolean backed = backup != null && !backup.link.isSuspect() && !isOverdue(backup);
    Tree.Edge held = backed || parent == null || offers.isInDoubt(parent.link) ? backup : parent;
    Offer taken =
        held == null || held.link.isSuspect() || (held == backup && !backed)
            ? null
            : held.asOffer();
    search.poll(candidates(taken), tree.roundTripUs(), this::askIfPresent);
    List<Offer> all = new ArrayList<>(offers.usable());
    for (Sweep.Target target : search.targets()) {
      if (target.hasAnswered() && target.link.mayJoin(tree.group()) && !offers.has(target.link)) {
        all.add(Offer.ofRank(target.link, target.member.rank(), target.sinceUs));
      }
    }
    all.removeIf(offer ->
        tree.edge(offer.link()) != null || ruledOut.contains(offer.link()) || leadsAway(offer));
    // A near child sees nothing wrong with its own parent, and so would search no further for us.
    all.removeIf(offer -> !offer.link().isFar() && tree.child(offer.link()) != null);
    if (taken != null && taken.place().sure() && agenda.nowUs() - taken.atUs() > SETTLING_US) {
      all.removeIf(offer -> !offer.place().sure() && offer.root() >= taken.root());
    }
    Offer best = all.stream().min(Offer.orderFor(tree.rank())).orElse(null);
    if (best != null && (taken == null || Offer.orderFor(tree.rank()).compare(best, taken) < 0)) {
      tree.attach(best);
      if (parent == null || parent.lead == null) {
        // There is nothing to break, and a call may come before the lead.
        tree.promote();
      }
    } else if (backup != null
        && backed
        && backup.lead != null
        && backup.place.sure()
        && backup.place.root() <= tree.place().root()) {
      moveToBackup(parent);
    } else if (parent == null && leaversWay == null && !search.isPending(tree.roundTripUs())) {
      tree.endSearch();
    }
  }

  /** A link that was lately very slow becomes suspect only after the roll call is over. */
  private boolean isOverdue(Tree.Edge backup) {
    return backup.lead == null
        && !backup.link.hasAnswered(backup.sinceUs)
        && agenda.due(backup.sinceUs + Promised.FADE_US + tree.roundTripUs());
  }

  /**
   * A member that has just restarted knows nobody, and calls the roll of whoever hangs from it
   * before they have found the rest of their view. So they mend that first, and merge with it
   * afterwards.
   */
  private boolean leadsAway(Offer offer) {
    return shape != null
        && (offer.root() >= shape.root().rank() || isMending(shape))
        && !shape.lists(offer.link().name(), offer.link().run());
  }

  private boolean isMending(Shape current) {
    long root = tree.place().root();
    return (root > current.root().rank() && !Rank.sameNode(root, viewsMaker))
        || (search != null && tree.rank() != current.root().rank());
  }

  /**
   * Where one has left, others may have, and their nodes still answer probes. Greeted, they all say
   * that they are absent in the same round trip.
   */
  private void askIfPresent(Link link) {
    if (!ruledOut.isEmpty() && link.isFar()) {
      offers.greet(link);
    }
  }

  /** A leaver's node still answers probes, so trying it would cost two round trips. */
  private boolean stays(Member member) {
    return !offers.leadsThroughALeaver(new Place(List.of(member.rank()), false));
  }

  /** The members that outrank this one, as far as they could beat the offer that it has taken. */
  private List<Member> candidates(@Nullable Offer taken) {
    if (shape == null) {
      return List.of();
    }
    List<Member> all =
        new ArrayList<>(
            shape.inTurn(
                shape.betters().stream().filter(this::stays).toList(),
                taken == null || links.isSiteBroken() ? Sweep.depth(links) : 0,
                Sweep.MAX_TARGETS));
    all.removeIf(
        member -> member.rank() > tree.rank() || ruledOut.contains(links.to(member.contact())));
    String site = shape.me().contact().site();
    if (leaversWay instanceof Place way
        && all.stream().anyMatch(member -> way.depthOf(member.rank()) >= 0)
        && !agenda.due(searchUs + Promised.FADE_US / 2 + 2 * tree.roundTripUs())) {
      all.removeIf(
          member -> !member.contact().site().equals(site) && way.depthOf(member.rank()) < 0);
    } else {
      leaversWay = null;
    }
    if (taken != null) {
      all.removeIf(member ->
          member.contact().site().equals(site)
              ? !taken.link().isFar() && member.rank() > taken.rank()
              : !taken.link().isFar() || member.rank() > taken.root());
    }
    return all;
  }

  /**
   * A root moves its whole tree, whose view goes on undisturbed. Any other member tells its root,
   * and moves only if the root cannot, or its child has. Its former parent must then follow it.
   */
  private boolean merge(Tree.@Nullable Edge parent) {
    Offer offer = offers.betterTree(each -> !leadsAway(each));
    if (offer == null) {
      return false;
    }
    long rootsTurnUs = Promised.FADE_US + 2 * tree.roundTripUs();
    // Under an unsure parent the root may be moving already, and be called without us.
    if (parent != null && !offer.invites()) {
      if (parent.place.sure() && agenda.due(Math.max(offer.atUs(), viewUs) + rootsTurnUs)) {
        offers.askAgain(offer);
      } else {
        offers.passUp(offer, parent.link);
      }
    } else if (offers.isTwoWay(offer)) {
      tree.attach(offer);
      moveToBackup(parent);
    }
    return true;
  }

  /** A parent that is left for a better root may have no other way there than through us. */
  private void moveToBackup(Tree.@Nullable Edge parent) {
    tree.promote();
    if (parent != null && !parent.link.isSuspect() && parent.place.root() > tree.place().root()) {
      offers.invitePressingly(parent.link);
    }
  }

  /** Moves to the ideal parent, make before break, if that is in the same view and tree. */
  private void improve(Tree.Edge parent, long view) {
    Tree.Edge backup = tree.backup();
    if (backup != null) {
      if (isAsGood(backup, view)) {
        tree.promote();
      } else if (view == 0 || agenda.due(backup.sinceUs + Promised.SPLIT_US / 2)) {
        tree.dropBackup();
      }
    } else if (view != 0 && shape != null && tree.place().root() == shape.root().rank()) {
      if (agenda.level().isStarved() && !parent.link.isCongested()) {
        // L20: in a site that has just started, all these handshakes would fall on its cold head.
        return;
      }
      followSites(shape);
      // Hung from its own subtree, a member would report that subtree's old needs as news.
      if (ideal != null
          && !ideal.name().equals(parent.link.name())
          && !tree.mayHaveBelow(view, shape.placeOf(ideal.name()))) {
        approach(ideal, parent.link);
      }
      dialStandbys(shape);
    }
  }

  private void followSites(Shape current) {
    if (neighbourhood.isDue() && listed != null) {
      Member better = neighbourhood.insteadOf(listed, current);
      if (ideal == null || !better.equals(ideal)) {
        ideal = better;
        approaching = false;
        retryUs = Promised.FADE_US;
      }
    }
  }

  private boolean isAsGood(Tree.Edge backup, long view) {
    Lead lead = backup.lead;
    Place place = backup.place;
    return lead != null
        && lead.open()
        && lead.view() == view
        && !backup.declined
        && place.sure()
        && place.root() == tree.place().root();
  }

  private void approach(Member member, Link parent) {
    Link link = links.to(member.contact());
    // Another run of that name is not in this view, and would take us for a joiner.
    boolean proved = link.mayJoin(tree.group()) && link.run() == member.origin().run();
    if (approaching && link.hasAnswered(triedIdealUs) && proved) {
      approaching = false;
      if (!isBetterOffWith(parent, link)) {
        tree.attach(Offer.ofRank(link, member.rank(), agenda.nowUs()));
      }
    } else if (agenda.due(triedIdealUs + retryUs)) {
      approaching = true;
      retryUs = Math.min(MAX_RETRY_US, 2 * retryUs);
      triedIdealUs = agenda.nowUs();
      link.expectRun(member.origin().run());
      link.probe();
      agenda.soon();
    }
  }

  /** L20: a starved parent would only have to send us on again. */
  private static boolean isBetterOffWith(Link parent, Link ideal) {
    return ideal.peerLevel().isStarved()
        && ideal.peerLevel().compareTo(parent.peerLevel()) > 0
        && !parent.isCongested();
  }

  /** Left until a fault, everyone's handshakes would come at once and crowd out the roll call. */
  private void dialStandbys(Shape current) {
    if (agenda.nowUs() >= standbysUs) {
      standbysUs = agenda.nowUs() + 4 * MAX_RETRY_US;
      for (Member member :
          current.inTurn(current.betters(), 0, hasNearParent() ? STANDBYS : Sweep.NARROW)) {
        Link link = links.to(member.contact());
        link.expectRun(member.origin().run());
        if (!link.hasSession()) {
          link.probeAtLeisure();
          standbysUs = agenda.nowUs() + Promised.HEAL_US;
        }
      }
    }
  }
}
