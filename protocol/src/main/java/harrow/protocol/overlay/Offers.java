package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.TreeFrame.Check;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Trades places with members that are not neighbours, and keeps what they have lately offered. */
public final class Offers {
  /** Overflow forgets the one with the worst root. */
  private static final int MAX_OFFERS = 32;

  private final Station station;
  private final Agenda agenda;
  private final Links links;
  private final Tree tree;
  private final Predicate<Link> shunned;
  private final Predicate<Place> hasLeaverOn;
  private final Map<Link, Offer> byLink = new LinkedHashMap<>();

  /**
   * Those that have invited us and wait to hear our place, once we have made sure that the root is
   * there.
   */
  private final List<Offer> inviters = new ArrayList<>(0);

  /** Those that we have invited to hang from us, and until when each is waited for. */
  private final Map<Link, Long> guests = new LinkedHashMap<>();

  /** Those of a better tree that have been asked whether they still are, and when. */
  private final Map<Link, Long> askedAgain = new LinkedHashMap<>();

  /** The ranks of the view's members that have said themselves that they are not in the group. */
  private final Set<Long> leavers = new HashSet<>();

  private Roster roster = Roster.EMPTY;

  /** The doubt outlasts the invitation, which is gone once it has been taken up. */
  private @Nullable Link doubted;

  private long doubtedUs;
  private long checkedUs = LONG_AGO;

  private long passedUpUs = LONG_AGO;

  /** The best root that this member has had in its view, and when it last had word of that. */
  private long root = Long.MAX_VALUE;

  private long wordUs = LONG_AGO;

  public Offers(
      Station station,
      Links links,
      Tree tree,
      Predicate<Link> shunned,
      Predicate<Place> hasLeaverOn) {
    this.hasLeaverOn = hasLeaverOn;
    this.shunned = shunned;
    this.station = station;
    this.links = links;
    this.tree = tree;
    agenda = station.agenda;
  }

  /** That node may be a member, and in another tree. It must not find us too soon (R6). */
  public void greet(Link link) {
    if (station.isBriefed()) {
      sayHello(link, false);
    }
  }

  void invite(Link link) {
    sayHello(link, true);
  }

  private void sayHello(Link link, boolean invites) {
    new Hello(tree.group(), tree.place(), invites, tree.ageMs()).sendTo(link);
  }

  /** That member outranks our root, and has answered. */
  void addByRank(Link link, long rank) {
    add(Offer.ofRank(link, rank, agenda.nowUs()));
  }

  /** T6: the root has not taken that offer. If it still stands, it counts as an invitation. */
  void askAgain(Offer offer) {
    withdraw(offer.link());
    askedAgain.put(offer.link(), agenda.nowUs());
    greet(offer.link());
  }

  public void onHello(Link from, Hello hello) {
    if (!leavers.isEmpty()) {
      leavers.remove(Rank.ofName(from.name()));
    }
    boolean confirms =
        askedAgain.remove(from) != null
            && hello.place().sure()
            && tree.place().sure()
            && hello.place().root() < tree.place().root();
    long rootSeenUs = agenda.nowUs() - from.minRttUs() / 2 - hello.ageMs() * Agenda.MS;
    Offer offer =
        new Offer(from, hello.place(), hello.invites() || confirms, agenda.nowUs(), rootSeenUs);
    if (hello.invites() || !tree.place().sure() || offer.root() != tree.place().root()) {
      add(offer);
    } else {
      // Should we lose this root, a way to it from before that is as likely to be gone.
      withdraw(from);
    }
    if (offer.root() <= tree.place().root()) {
      guests.remove(from);
      inviters.removeIf(earlier -> earlier.link() == from && earlier.root() > offer.root());
    }
    Link parent = tree.parentLink();
    if (hello.invites() && parent != null && offer.root() >= tree.place().root()) {
      // We may have lost the same node, and not know it yet.
      parent.probe();
      if (inviters.size() < MAX_OFFERS) {
        inviters.add(offer);
      }
      check(parent);
    } else if (hello.invites() && tree.isRoot() && doubtsItsWayHere(hello.place())) {
      invitePressingly(from);
    } else if (offer.root() > tree.place().surestRoot()
        || (hello.invites() && offer.root() == tree.place().root())) {
      greet(from);
    }
  }

  private boolean doubtsItsWayHere(Place theirs) {
    return !theirs.sure() && theirs.root() == tree.rank();
  }

  public void onCheck(Tree.Child from) {
    if (tree.parentLink() instanceof Link parent) {
      check(parent);
    } else {
      from.led = false;
    }
  }

  private void check(Link parent) {
    if (agenda.nowUs() - checkedUs >= parent.longRttUs()) {
      checkedUs = agenda.nowUs();
      new Check(tree.group()).sendTo(parent);
    }
  }

  /** Invites a member that has no other way to our root. A roll call will wait for it. */
  void invitePressingly(Link link) {
    invite(link);
    guests.put(link, agenda.nowUs() + Promised.FADE_US / 2 + 2 * link.longRttUs());
  }

  /**
   * Whether a member that has been called should put off its answer, for one that would otherwise
   * need a view change more.
   */
  public boolean awaitsGuests(Predicate<Link> hasAnotherWay) {
    inviteWorseTrees();
    reviewGuests();
    return !guests.keySet().stream().allMatch(hasAnotherWay);
  }

  /** Those that have been invited pressingly, and have yet to attach. */
  public Set<Link> guests() {
    return guests.keySet();
  }

  /** Our word of the root may be recent enough for them (T4). If not, a check will bring newer. */
  private void inviteWorseTrees() {
    for (Offer inviter : inviters) {
      Link link = inviter.link();
      if (tree.place().sure()
          && inviter.root() > tree.place().root()
          && !guests.containsKey(link)
          && !link.isSuspect()
          && !tree.neighbours().contains(link)) {
        invitePressingly(link);
      }
    }
  }

  private void reviewGuests() {
    guests
        .entrySet()
        .removeIf(guest ->
            tree.child(guest.getKey()) != null
                || guest.getKey().isSuspect()
                || agenda.due(guest.getValue()));
  }

  /** Tells those who invited us where we hang, once the root has been heard of since. */
  private void answerInviters() {
    long sureUs = tree.parent() instanceof Tree.Edge parent ? parent.rootSeenUs : Agenda.NEVER;
    for (Iterator<Offer> each = inviters.iterator(); each.hasNext(); ) {
      Offer inviter = each.next();
      long sentUs = inviter.atUs() - inviter.link().minRttUs() / 2;
      boolean linked = tree.child(inviter.link()) != null || tree.isParent(inviter.link());
      if (linked || inviter.atUs() < staleUs()) {
        each.remove();
      } else if (tree.place().sure() && sentUs < sureUs && !tree.isBackup(inviter.link())) {
        each.remove();
        if (inviter.root() > tree.place().root()) {
          invitePressingly(inviter.link());
        } else {
          greet(inviter.link());
          if (inviter.root() == tree.place().root() && inviter.rank() != inviter.root()) {
            withdraw(inviter.link());
          }
        }
      }
    }
  }

  private long staleUs() {
    return agenda.nowUs() - 2 * Promised.FADE_US - 3 * tree.roundTripUs();
  }

  public void onSighted(Sighted sighted) {
    Link parent = tree.parentLink();
    if (parent != null) {
      passUp(sighted, parent);
    } else if (!sighted.contact().name().equals(station.contact().name())
        && links.hasRoomFor(sighted.contact())) {
      Link link = links.to(sighted.contact());
      if (sighted.root() == tree.rank()) {
        // V18: it hangs from a twin of ours. Its link then goes to one of the two (L1).
        greet(link);
      } else {
        add(Offer.ofRank(link, sighted.root(), agenda.nowUs()));
      }
    }
  }

  /** A repeated offer keeps its age, or a member that is often greeted would wait for ever. */
  void add(Offer offer) {
    if (shunned.test(offer.link()) || leadsThroughALeaver(offer.place())) {
      return;
    }
    Offer former = byLink.get(offer.link());
    boolean same = former != null && former.root() == offer.root() && !offer.invites();
    byLink.put(offer.link(), same ? former : offer);
    if (byLink.size() > MAX_OFFERS) {
      byLink.values().stream()
          .max(Comparator.comparingLong(Offer::root))
          .ifPresent(worst -> withdraw(worst.link()));
    }
    agenda.soon();
  }

  /** What it said of its place no longer holds. */
  public void withdraw(Link link) {
    byLink.remove(link);
  }

  /** The members of a new view are in this tree, whatever they said before, and may rank anew. */
  public void withdrawAll(Roster newRoster) {
    roster = newRoster;
    leavers.clear();
    root = Long.MAX_VALUE;
    byLink.keySet().removeIf(link -> roster.indexOf(link.name()) >= 0);
    inviters.removeIf(inviter -> roster.indexOf(inviter.link().name()) >= 0);
  }

  /** A way to that root has led back here, so it may be gone, and other offers of it stale too. */
  public void distrust(long root) {
    byLink.values().removeIf(offer -> offer.place().sure() && offer.root() == root);
  }

  /** That member has left, so no way to the root leads through it. */
  public void withdrawThrough(Link leaver) {
    long rank = Rank.ofName(leaver.name());
    byLink.values().removeIf(offer -> offer.place().depthOf(rank) >= 0);
    int place = roster.indexOf(leaver.name());
    if (place >= 0 && roster.get(place).origin().run() == leaver.run()) {
      leavers.add(rank);
    }
  }

  /** Others go on offering such a way for as long as the news takes to reach them. */
  boolean leadsThroughALeaver(Place way) {
    return hasLeaverOn.test(way) || leavers.stream().anyMatch(rank -> way.depthOf(rank) >= 0);
  }

  boolean has(Link link) {
    return byLink.containsKey(link);
  }

  /**
   * T4, after Babel's feasibility condition. If our way to the root has failed, the root may have.
   * So another way is sure only if it has brought word from there since ours last did.
   */
  private void reviewRoot() {
    if (tree.isSure() && tree.place().root() < root) {
      root = tree.place().root();
      wordUs = LONG_AGO;
    }
    // The silence of a parent further down says nothing against the root.
    if (tree.parent() instanceof Tree.Edge parent
        && parent.place.root() == root
        && (parent.place.path().size() == 1 || !parent.place.sure())) {
      wordUs = Math.max(wordUs, tree.rootSeenUs());
    }
    if (!tree.isSure() || tree.place().root() > root) {
      // Its children do not all hear the last of a root at once.
      long goneUs = wordUs + tree.spanUs() / 2;
      byLink.replaceAll((_, offer) ->
          offer.root() == root && offer.rootSeenUs() <= goneUs ? offer.unsure() : offer);
    }
  }

  void poll() {
    reviewRoot();
    if (!askedAgain.isEmpty()) {
      askedAgain.values().removeIf(askedUs -> agenda.nowUs() - askedUs > Promised.SPLIT_US);
    }
    if (!byLink.isEmpty() || !inviters.isEmpty() || !guests.isEmpty()) {
      // An invitation comes in troubled times, and its sender may soon lose the root too, unless
      // it is the root.
      long unsureUs = agenda.nowUs() - Promised.FADE_US - tree.roundTripUs();
      long staleUs = staleUs();
      byLink
          .values()
          .removeIf(offer ->
              offer.atUs()
                      < (offer.isFirmInvitation() && offer.rank() != offer.root()
                          ? unsureUs
                          : staleUs)
                  || tree.edge(offer.link()) != null
                  || leadsThroughALeaver(offer.place())
                  || offer.link().isRevoked()
                  || (offer.link().credential() != null && !offer.link().mayJoin(tree.group())));
      Tree.Edge parent = tree.parent();
      answerInviters();
      if (agenda.nowUs() - tree.rootSeenUs() < tree.roundTripUs()) {
        inviteWorseTrees();
      }
      if (parent != null
          && !inviters.isEmpty()
          && tree.place().sure()
          && agenda.due(checkedUs + tree.roundTripUs())) {
        // The last check may have been too early for them.
        check(parent.link);
      }
      reviewGuests();
    }
  }

  /** Whether the parent is suspect, or has let one probe go by since another member missed it. */
  public boolean isInDoubt(Link parent) {
    long takenUs = tree.edge(parent) instanceof Tree.Edge edge ? edge.sinceUs : LONG_AGO;
    for (Offer offer : byLink.values()) {
      if (offer.invites()
          && offer.atUs() >= takenUs
          && offer.root() >= tree.place().root()
          && !parent.hasAnswered(offer.atUs())
          && agenda.due(parent.answerDueUs(offer.atUs(), tree.roundTripUs()))) {
        doubted = parent;
        doubtedUs = offer.atUs();
      }
    }
    if (doubted != tree.parentLink() || (doubted != null && doubted.hasAnswered(doubtedUs))) {
      doubted = null;
    }
    return parent == doubted || parent.isSuspect();
  }

  /** Those that could replace a parent just now. */
  List<Offer> usable() {
    return byLink.values().stream()
        .filter(offer -> offer.suits(tree.rank()) && isTwoWay(offer))
        .toList();
  }

  /**
   * Of the offers that may be taken, the best of a better root than this tree's, and of those, one
   * that is known to work.
   */
  @Nullable Offer betterTree(Predicate<Offer> mayBeTaken) {
    Offer best = null;
    for (Offer offer : byLink.values()) {
      if (offer.root() < tree.place().root()
          && offer.suits(tree.rank())
          && mayBeTaken.test(offer)
          && (best == null || isAhead(offer, best))) {
        best = offer;
      }
    }
    return best;
  }

  /**
   * An invitation that shortens the way to the root, and adds no far link to the tree. While our
   * own way is in doubt, so does one from a member that outranks all who may be left of it. One
   * from above the doubt may add a far link: our head may have no other way out than through us.
   */
  @Nullable Offer shortcut(Tree.Edge parent) {
    for (Offer offer : byLink.values()) {
      Place place = offer.place();
      boolean shorter =
          parent.place.sure()
              ? place.sure()
                  && offer.root() == parent.place.root()
                  && place.path().size() < parent.place.path().size()
              : offer.suits(tree.rank()) && offer.root() < parent.place.surestRoot();
      if (shorter
          && offer.invites()
          && (offer.bypasses(parent.place) || parent.link.isFar() || !offer.link().isFar())
          && !isHeadsTurn(parent, offer)) {
        return offer;
      }
    }
    return null;
  }

  /** Both ends of a cut edge begin to search at once. The head may yet bring its whole site. */
  private boolean isHeadsTurn(Tree.Edge parent, Offer offer) {
    return !parent.place.sure()
        && !parent.link.isFar()
        && offer.link().isFar()
        && !agenda.due(offer.atUs() + Promised.FADE_US / 4);
  }

  private boolean isAhead(Offer offer, Offer other) {
    boolean ready = offer.invites() || (tree.isRoot() && isTwoWay(offer));
    boolean otherReady = other.invites() || (tree.isRoot() && isTwoWay(other));
    return ready != otherReady ? ready : Offer.orderFor(tree.rank()).compare(offer, other) < 0;
  }

  /**
   * Whether its sender has heard us about as lately as the round trip lets us know. Across a
   * one-way cut we are still greeted, and a move would cost a whole verdict. Nobody is invited who
   * was not just heard. If in doubt, it is asked.
   */
  boolean isTwoWay(Offer offer) {
    Link link = offer.link();
    if ((offer.invites() || link.hasAnswered(offer.atUs() - link.longRttUs()))
        && !link.isSuspect()
        && !link.isDown()) {
      return true;
    }
    link.probe();
    return false;
  }

  void passUp(Offer offer, Link parent) {
    passUp(new Sighted(tree.group(), offer.link().contact(), offer.root()), parent);
  }

  private void passUp(Sighted sighted, Link parent) {
    if (agenda.nowUs() - passedUpUs >= Promised.FADE_US + tree.roundTripUs()) {
      passedUpUs = agenda.nowUs();
      sighted.sendTo(parent);
    }
  }
}
