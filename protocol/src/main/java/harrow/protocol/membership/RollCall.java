package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.CallOff;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Heard;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.keytree.Fold;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.AckSender;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in one attempt at a view: the call goes down, and the answers come up (V1 to
 * V4). Its {@link Installer} does the rest.
 */
final class RollCall {
  /** A child whose link stays up has this long to answer, less for each level, at the root. */
  private static final long PATIENCE_US = 6 * SECOND;

  private static final long MIN_PATIENCE_US = SECOND;

  /** A child that gives up on its own children must still be in time. */
  private static final long PATIENCE_PER_LEVEL_US = Promised.LONGEST_RTT_US * 5 / 4;

  /** The levels that this patience is enough for. A taller tree is given more. */
  static final int USUAL_HEIGHT = 6;

  /** Newcomers that attach later than this wait for the next attempt, so churn cannot stall one. */
  private static final long OPEN_US = SECOND;

  /** A child that has answered, and so is in the key. Its link may since have met another run. */
  record Branch(
      Channel link,
      long run,
      int slot,
      int size,
      List<Holding> holdings,
      List<Roster> bases,
      Evidence evidence) {}

  private final Station station;
  private final Call call;
  private final @Nullable Channel caller;
  private final Views views;
  private final Bases bases;
  private final Fold fold;
  private final Vouchers vouchers;
  private final Installer installer;
  private final Tally tally = new Tally();
  private final Set<Channel> awaited = new LinkedHashSet<>();
  private final Set<Channel> uncalled = new LinkedHashSet<>();
  private final Set<Channel> called = new LinkedHashSet<>();
  private final Set<Channel> silent = new HashSet<>();
  private final Set<Channel> declined = new HashSet<>();
  private final List<Branch> branches = new ArrayList<>();

  /** Apart from the branches, which outlast the attempt. */
  private final Map<Channel, List<Member>> listedBy = new LinkedHashMap<>();

  private final long startUs;
  private final long passOnUs;

  /** Whether it is an early call of this member's own view, from one of that view (V21). */
  private final boolean early;

  private boolean answered;
  private boolean overflowed;
  private boolean heldOpen;
  private long listedWeight;
  private long newWeight;

  /** The caller is null at the root. The call is not passed on before the time given. */
  RollCall(
      Station station,
      Call call,
      @Nullable Channel caller,
      Views views,
      Bases bases,
      List<Channel> children,
      long passOnUs) {
    this.passOnUs = passOnUs;
    this.station = station;
    this.call = call;
    this.caller = caller;
    this.views = views;
    this.bases = bases;
    vouchers =
        new Vouchers(
            station,
            call,
            views.current() instanceof View view && view.id() == call.heard().view()
                ? view.roster()
                : Roster.EMPTY);
    early =
        call.early()
            && views.current() instanceof View own
            && own.id() == call.heard().view()
            && (caller == null || own.lists(caller));
    startUs = station.nowUs();
    for (Channel child : children) {
      include(child, true);
    }
    byte[] context = new Writer(32).text(call.group()).id(call.attempt()).toBytes();
    fold = new Fold(context, station.entropy, station.counters);
    installer = new Installer(station, call, caller, views, fold, branches);
  }

  void include(Channel child, boolean fellow) {
    if (!answered
        && (fellow || heldOpen || station.nowUs() - startUs < OPEN_US)
        && sizeBelow(child) == 0
        && awaited.add(child)) {
      uncalled.add(child);
      passCallOn();
    }
  }

  /** V15: the call waits for a flooded link, and is dropped if another takes its place. */
  void passCallOn() {
    for (Iterator<Channel> each = uncalled.iterator(); each.hasNext(); ) {
      Channel child = each.next();
      if (awaited.contains(child) && !child.isFlooded() && station.agenda.due(passOnUs)) {
        each.remove();
        called.add(child);
        new Call(
                call.group(),
                call.attempt(),
                call.cause(),
                call.depth() + 1,
                call.height(),
                bases.offered(),
                call.audit(),
                early || (call.early() && views.id() != call.heard().view()),
                vouchers.exemptions(),
                call.heard())
            .sendTo(child);
      }
    }
  }

  /** Stops waiting for a child. One that has answered stays in: it can compute the key (V4). */
  void excuse(Channel child) {
    awaited.remove(child);
  }

  void onDecline(Channel child) {
    excuse(child);
    declined.add(child);
  }

  /** The members of that view who have answered or left, or hang below a child that still may. */
  BitSet accountedFor(View view) {
    BitSet places = view.followers().coveredBy(link -> awaited.contains(link) && !link.isSuspect());
    places.or(view.roster().placesOf(tally.members()));
    places.or(tally.leaversOf(view.id()).get(0, view.roster().size()));
    return places;
  }

  /** The children that have declined, and have not answered by another branch either. */
  Stream<Channel> declinedInVain() {
    return declined.stream().filter(child -> !tally.includes(child.name()));
  }

  /** Whether some have answered from that view, and the member of that name has not. */
  boolean partsFromItsView(String name, long view) {
    return !name.equals(station.contact().name())
        && !tally.includes(name)
        && (view == views.id() || !tally.membersFrom(view).isEmpty());
  }

  /** V14: a child that has left stays in the key, but is not given the steps that lead to it. */
  void withholdInstall(Channel child) {
    if (sizeBelow(child) > 0) {
      installer.withholdFrom(child);
    }
  }

  void onVouch(Channel child, Vouch frame) {
    if (awaited.contains(child)) {
      vouchers.onVouch(child, frame);
    }
  }

  /** Returns whether the child was folded in. Throws if its answer cannot be right. */
  boolean onAnswer(Channel child, Answer answer, Spoilers spoilers) {
    if (!awaited.remove(child)) {
      return false;
    }
    List<List<Member>> members = new ArrayList<>();
    List<Holding> holdings = new ArrayList<>();
    boolean listsItself = false;
    int count = 0;
    for (Party party : answer.parties()) {
      members.add(party.members().applyTo(bases.held()));
      makeRoom(party.members(), members.getLast());
      holdings.add(party.holding());
      require(!members.getLast().isEmpty(), "a party of nobody");
      for (Member member : members.getLast()) {
        listsItself |= Installer.isProved(member, child, child.run());
        boolean fits = tally.size() + ++count < station.maxMembers;
        overflowed |= !fits;
        require(fits, "too many members");
      }
    }
    require(listsItself, "a child must be listed under the name and the run that it proved");
    require(tally.hasRoomFor(holdings), "too many leavers");
    long asItself =
        members.stream()
            .flatMap(List::stream)
            .filter(each -> each.name().equals(child.name()))
            .count();
    boolean doubled = asItself > 1 && call.audit();
    if (spoilers.keepsDoubling(child, doubled) || !vouchers.cover(child, holdings, members)) {
      spoilers.convict(child);
      return false;
    }
    OptionalInt slot = fold.add(answer.blinded());
    require(slot.isPresent(), "a key of low order, or another child's");
    tally.addBranch(holdings.stream().map(views::takeLeavesFrom).toList(), members);
    listedBy.put(child, members.stream().flatMap(List::stream).toList());
    branches.add(
        new Branch(
            child,
            child.run(),
            slot.getAsInt(),
            count,
            holdings,
            bases.among(answer.bases()),
            new Evidence(answer.receipts())));
    return true;
  }

  boolean isReadyToAnswer(boolean othersAreComing) {
    heldOpen = othersAreComing;

    return !answered
        && ((awaited.isEmpty() && !othersAreComing)
            || station.agenda.due(startUs + patienceUs(call.depth())));
  }

  private long patienceUs(int depth) {
    int levels = Math.max(0, call.height() - USUAL_HEIGHT) - depth;
    return Math.max(MIN_PATIENCE_US, PATIENCE_US + levels * PATIENCE_PER_LEVEL_US);
  }

  /** Tells a caller that is still waiting for this member's answer that none will come. */
  void withdraw() {
    if (caller != null && !answered && !caller.isDown()) {
      new Decline(call.group(), call.attempt()).sendTo(caller);
    }
  }

  /** V23. A child of an earlier build skips the first frame, and ends its view at the second. */
  void callOff() {
    called.forEach(new CallOff(call.group(), call.attempt())::sendTo);
    called.forEach(new Decline(call.group(), call.attempt())::sendTo);
  }

  boolean hasExpired() {
    return station.agenda.due(startUs + patienceUs(0) + Promised.HEAL_US);
  }

  void answer(Channel parent, @Nullable AckSender acks, Member me, Holding mine) {
    close(me, mine);
    Evidence evidence = evidence();
    vouchers.sendTo(parent, me, mine);
    new Answer(
            call.group(),
            call.attempt(),
            fold.blinded(),
            tally.parties(bases.among(call.bases())),
            bases.offered(),
            acks == null
                ? evidence.receipts()
                : evidence.receipts().stream().map(acks::abridge).toList())
        .sendTo(parent);
  }

  private Evidence evidence() {
    boolean carriesOn = early && (caller == null || views.open() != null);
    return carriesOn && views.current() instanceof View view
        ? Evidence.early(view, branches, caller == null)
        : views.evidenceWith(branches);
  }

  /** At the root: the view is whoever has answered. Throws if they cannot make one. */
  Installer.Decision decide(Member me, Holding mine) {
    close(me, mine);
    return installer.decide(tally, me, evidence());
  }

  /** Checks an install, and recomputes its key from our own leaf. Throws if either fails. */
  Installer.Decision accept(Install install, Member me) {
    Roster roster = install.members().rosterFrom(bases.held());
    listedWeight = 0;
    makeRoom(install.members(), roster.members());
    return installer.accept(install, roster, me);
  }

  /** O9: those that a list spells out take memory, and nothing shows that they exist. */
  private void makeRoom(Delta list, List<Member> members) {
    long more = Member.weightOf(list.added());
    listedWeight += Member.weightOf(members);
    require(station.rosters.grants(more, listedWeight), "no room for so many new members");
    newWeight += more;
  }

  /** Of the members that were spelled out in this attempt. */
  long newWeight() {
    return newWeight + vouchers.weight();
  }

  private void close(Member me, Holding mine) {
    answered = true;
    awaited.stream().filter(child -> !child.isSuspect()).forEach(silent::add);
    awaited.clear();
    tally.addOwn(mine, me);
  }

  /** T14: whether a branch was left out for want of room. */
  boolean hasOverflowed() {
    return overflowed;
  }

  /** Those that have answered from below. */
  List<Member> answerers() {
    return tally.members();
  }

  /** At the root, before it decides: the names for which it would have to refuse the answers. */
  Set<String> offendingNames(Member me) {
    Set<String> seen = new HashSet<>(Set.of(me.name()));
    Set<String> offending = new LinkedHashSet<>();
    for (Member member : tally.members()) {
      if (!seen.add(member.name())
          || station.revocations.covers(member.name(), member.generation())) {
        offending.add(member.name());
      }
    }
    if (views.current() instanceof View view) {
      tally.membersFrom(view.id()).stream()
          .filter(mover -> view.roster().indexOf(mover) < 0)
          .forEach(stranger -> offending.add(stranger.name()));
    }
    return offending;
  }

  boolean isEarly() {
    return early;
  }

  boolean lacksLeavers() {
    return views.current() instanceof View view && tally.lacksLeaversOf(view.id(), view.roster());
  }

  /** Whether this member has answered or decided. */
  boolean isClosed() {
    return answered;
  }

  boolean awaits(Channel child) {
    return awaited.contains(child);
  }

  boolean awaitsAnswers() {
    return !awaited.isEmpty();
  }

  /**
   * At the root: whether it and its answerers are just those members of that view, and come from
   * it.
   */
  boolean isAnsweredBy(View view, BitSet places) {
    BitSet movers = view.roster().placesOf(tally.membersFrom(view.id()));
    movers.set(view.me());
    return movers.equals(places) && movers.cardinality() == tally.size() + 1;
  }

  boolean isAudit() {
    return call.audit();
  }

  boolean isVouchedFor(String name) {
    return vouchers.isVouchedFor(name);
  }

  /** For each name below this member, the child by which it has answered. */
  Map<String, Channel> branchesByName() {
    Map<String, Channel> byName = new HashMap<>();
    listedBy.forEach((child, members) -> members.forEach(each -> byName.put(each.name(), child)));
    return byName;
  }

  /** For each child that has answered for others too, their places in that roster. */
  Map<Channel, BitSet> placesByChild(Roster roster) {
    Map<Channel, BitSet> places = new HashMap<>();
    listedBy.forEach((child, members) -> {
      if (members.size() > 1) {
        places.put(child, roster.placesOf(members));
      }
    });
    return places;
  }

  Set<Channel> called() {
    return called;
  }

  /** Whether it was waited for to the end, though its link was up. */
  boolean wasIgnoredBy(Channel child) {
    return silent.contains(child);
  }

  /** How many have answered through that child. */
  int sizeBelow(Channel child) {
    for (Branch branch : branches) {
      if (branch.link == child) {
        return branch.size;
      }
    }
    return 0;
  }

  void erase() {
    fold.erase();
  }

  long startUs() {
    return startUs;
  }

  long attempt() {
    return call.attempt();
  }

  boolean rootHadAWayTo(Channel peer) {
    return caller != null
        && views.current() instanceof View view
        && heard().view() == view.id()
        && view.lists(peer)
        && heard().places().get(view.placeOf(peer));
  }

  Call call() {
    return call;
  }

  Heard heard() {
    return call.heard();
  }

  int height() {
    return call.height();
  }

  Cause cause() {
    return call.cause();
  }

  @Nullable Channel caller() {
    return caller;
  }

  List<Branch> branches() {
    return branches;
  }

  List<String> waitingFor() {
    return answered && caller != null
        ? List.of(caller.name())
        : awaited.stream().map(Channel::name).toList();
  }
}
