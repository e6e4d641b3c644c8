package harrow.protocol.register;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Event;
import harrow.protocol.api.Status;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.link.Link;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One membership's use of its group's register. It keeps that in line with those of its neighbours
 * in the tree (G5), and says who is missing from the view (G6).
 */
public final class RegisterExchange {
  /** Its own address and its disputes are looked over this often, if nothing else happens. */
  private static final long REST_US = SECOND;

  private final Station station;
  private final Registrar registrar;
  private final Tree tree;
  private final Predicate<Link> isVetted;
  private final Register register;
  private final OwnRegistration own;
  private final Disputes disputes;
  private final CrossCheck crossCheck;
  private final Corroboration corroboration;
  private final LinkedHashMap<Link, Neighbour> neighbours = new LinkedHashMap<>();

  /** The edges over which a comparison has been begun. */
  private Tree.@Nullable Edge parent;

  private Tree.@Nullable Edge backup;

  /** Of the view that was decided last, whether or not it is installed yet. */
  private Roster roster = Roster.EMPTY;

  /** Its members of whom the register could take no note, for want of their credentials. */
  private List<Member> unwitnessed = List.of();

  private Register.Absent absent = Register.Absent.NOBODY;
  private long versionSeen = -1;
  private long arrivalsSeen;

  /** Whether another member has ever told this one all that it knows. */
  private boolean hasCaughtUp;

  /**
   * Whether, at the last poll, some member may have known of absent devices that this one did not.
   */
  private boolean isBehind;

  // What the last poll went by, and until when another with the same would find nothing to do.
  private boolean wasCalm;
  private int childChanges;
  private long restsUntilUs = LONG_AGO;

  private final SharedViews shared = new SharedViews();

  private final Unfinished unfinished;
  private final CalmLeavers calmLeavers;

  // The view that was installed last, and what its clients have been told of who is missing.
  private Roster announced = Roster.EMPTY;
  private String announcedView = "";
  private Status.Absence told = Status.Absence.UNKNOWN;
  private long versionTold = -1;

  /** A neighbour is told nothing until it has been vetted (R7). */
  public RegisterExchange(
      Station station, Registrar registrar, String group, Tree tree, Predicate<Link> isVetted) {
    this.isVetted = isVetted;
    this.station = station;
    this.registrar = registrar;
    this.tree = tree;
    own = registrar.open(group);
    register = own.register;
    crossCheck = registrar.crossCheck(group);
    corroboration = new Corroboration(station, register, registrar.pacer);
    disputes = registrar.disputes(group);
    unfinished = registrar.unfinished(group);
    calmLeavers = new CalmLeavers(register);
    register.listen(this::onChanged);
  }

  private void onChanged(String device) {
    restsUntilUs = LONG_AGO;
    neighbours.values().forEach(each -> each.owe(device));
    calmLeavers.onRegistered(device);
    if (versionSeen == register.version() - 1
        && register.find(device) instanceof Registration latest
        && latest.isJoin()
        && register.isListed(latest.credential(), roster)
        && roster.get(roster.indexOf(device)).belongs()) {
      // The view has shown as much, so those who are absent are the same.
      versionSeen++;
    }
  }

  /** The membership is over. */
  public void close() {
    register.listen(null);
    register.forgetView();
    neighbours.values().forEach(this::noteIfUnfinished);
    crossCheck.onView(Roster.EMPTY);
  }

  /** Whether this device is listed so as a visitor, and has since joined. A view must show that. */
  public boolean hasOutgrown(Member me) {
    return !me.belongs() && Registration.isJoin(own.serial());
  }

  /** The serial number with which a view should list this device. */
  public int serial() {
    own.review();
    return own.serial();
  }

  /**
   * The movers come with this member from its installed view, and so are sure to have seen that.
   */
  public void onDecided(long view, Roster decided, Roster installed, List<Member> movers) {
    List<Member> witnesses = installed.id() == roster.id() ? movers : List.of();
    shared.onDecided(roster, witnesses, absentFrom(roster).hasUnsigned(), station.credentials);
    roster = decided;
    crossCheck.onView(decided);
    corroboration.onView(view, decided, movers);
    disputes.onListed(decided);
    unfinished.onView(decided);
    register.witnessLost(
        unwitnessed.stream().filter(each -> decided.indexOf(each.name()) < 0).toList());
    unwitnessed = register.witness(decided);
    neighbours.values().forEach(each -> each.onView(decided));
    versionSeen = -1;
  }

  public void receive(Link from, RegisterFrame frame) {
    restsUntilUs = LONG_AGO;
    if (tree.edge(from) != null || tree.child(from) != null) {
      Neighbour neighbour = neighbour(from);
      switch (frame) {
        case RegisterFrame.Attest request -> corroboration.onAttest(from, request);
        case RegisterFrame.Attestation answer -> corroboration.onAttestation(from, answer);
        default -> neighbour.receive(frame);
      }
    } else if (frame instanceof RegisterFrame.Inquiry inquiry && versionSeen >= 0) {
      crossCheck.onInquiry(from, inquiry, absent.names());
    } else if (frame instanceof RegisterFrame.Updates updates) {
      crossCheck.onUpdates(from, updates);
    }
  }

  private Neighbour neighbour(Link link) {
    return neighbours.computeIfAbsent(
        link,
        _ -> {
          crossCheck.forget(link);
          return new Neighbour(
              station, registrar, register, link, roster, shared, isBehind, isVetted);
        });
  }

  public void onReset(Link link) {
    restsUntilUs = LONG_AGO;
    crossCheck.forget(link);
    corroboration.forget(link);
    if (neighbours.remove(link) instanceof Neighbour lost) {
      lost.salvage();
      noteIfUnfinished(lost);
    }
  }

  private void noteIfUnfinished(Neighbour lost) {
    for (Census census : lost.unfinished()) {
      unfinished.add(new Unfinished.Doubt(lost.link.name(), census), true);
    }
  }

  /** Returns whether those who are absent may have changed. */
  public boolean poll(boolean isCalm) {
    boolean changed = exchangeIfDue(isCalm);
    // During a change of view, a leave may run ahead of the view that its device was last in.
    List<String> unheard = isCalm ? calmLeavers.takeUnheard() : List.of();
    if (!unheard.isEmpty()) {
      station.effects.emit(new Event.Unheard(register.group, unheard));
    }
    if (announced.size() > 0 && announced.equals(roster) && mayDifferFromTold()) {
      versionTold = register.version();
      Status.Absence latest = absenceFrom(roster);
      if (isNews(latest)) {
        station.effects.emit(new Event.Missing(register.group, announcedView, latest));
      }
      told = latest;
    }
    return changed;
  }

  /** A confirmation alone is not, since after a split hundreds may trickle in one by one. */
  private boolean isNews(Status.Absence latest) {
    return !latest.missing().equals(told.missing())
        || latest.complete() != told.complete()
        || !latest.passing().equals(told.passing())
        || !Set.copyOf(told.unconfirmed()).containsAll(latest.unconfirmed());
  }

  private boolean mayDifferFromTold() {
    return versionTold != register.version()
        || !absent.names().equals(told.missing())
        || isComplete(absent, roster) != told.complete();
  }

  /** Who is missing from the view that is being announced. Corrections follow as events. */
  public Status.Absence onInstalled(
      String view, Roster installed, List<Member> joiners, List<Member> left) {
    calmLeavers.onInstalled(installed, left);
    register.joinTimes.onInstalled(installed, joiners, own.belongs());
    announced = installed;
    announcedView = view;
    told = absenceFrom(installed);
    return told;
  }

  private boolean isComplete(Register.Absent list, Roster view) {
    return hasCaughtUp
        && !list.hasUnnamed()
        && !hasSignOfMore(view)
        && !crossCheck.mayKnowMore()
        && !corroboration.isLacking(view)
        && !anyNeighbour(Neighbour::mayKnowMore);
  }

  /** Whether more may belong than any member of the view can name. */
  private boolean hasSignOfMore(Roster view) {
    return !unfinished.in(view).isEmpty() || registrar.otherVersions.mayBelongTo(register);
  }

  private boolean exchangeIfDue(boolean isCalm) {
    if (station.nowUs() < restsUntilUs && isCalm == wasCalm && isUpToDate() && !hasTreeChanged()) {
      return false;
    }

    boolean changed = exchange(isCalm);
    wasCalm = isCalm;
    restsUntilUs = changed || !isIdle() ? LONG_AGO : station.nowUs() + REST_US;
    return changed;
  }

  private boolean hasTreeChanged() {
    return parent != tree.parent()
        || backup != tree.backup()
        || childChanges != tree.childChanges();
  }

  private boolean isIdle() {
    return !isBehind
        && crossCheck.isIdle()
        && corroboration.isIdle()
        && !anyNeighbour(Neighbour::hasWork);
  }

  private boolean anyNeighbour(Predicate<Neighbour> test) {
    for (Neighbour each : neighbours.values()) {
      if (test.test(each)) {
        return true;
      }
    }
    return false;
  }

  private boolean exchange(boolean isCalm) {
    followTree();
    neighbours.values().forEach(each -> each.absorb(isCalm));
    registrar.exchange.flush();
    own.review();
    boolean changed = refresh();
    disputes.poll();
    if (!hasCaughtUp && !anyNeighbour(Neighbour::mayKnowMore)) {
      hasCaughtUp =
          neighbours.values().stream()
              .anyMatch(each -> each.isDone() && roster.indexOf(each.link.name()) >= 0);
      changed |= hasCaughtUp;
    }
    isBehind = !hasCaughtUp || anyNeighbour(Neighbour::mayKnowMore);
    if (!isBehind) {
      own.onCaughtUp();
    }
    tell(isCalm);
    if (isCalm && !isBehind) {
      crossCheck.chooseWitnesses(neighbours.keySet());
    }
    crossCheck.poll(isCalm, absent.names());
    changed |= corroboration.poll(neighbours.keySet(), isBehind, isCalm);
    return changed;
  }

  /**
   * What goes up the tree depends on the children alone. A backup closes a ring, in which the
   * members would otherwise wait for each other for ever.
   */
  private void tell(boolean isCalm) {
    int below = 0;
    boolean above = false;
    for (Neighbour each : neighbours.values()) {
      if (each.mayKnowMore()) {
        below += tree.edge(each.link) == null ? 1 : 0;
        above |= tree.isParent(each.link);
      }
    }
    boolean doubts = hasSignOfMore(roster);
    for (Neighbour each : neighbours.values()) {
      boolean waits =
          tree.edge(each.link) != null ? below > 0 : above || below > (each.mayKnowMore() ? 1 : 0);
      each.tell(
          !waits && !doubts && (!absent.hasUnnamed() || shared.include(each.link.name())),
          isCalm,
          absent,
          unfinished.in(roster));
    }
    // Another is first next time, so that they share the pacer.
    if (neighbours.pollFirstEntry() instanceof Map.Entry<Link, Neighbour> first) {
      neighbours.put(first.getKey(), first.getValue());
    }
  }

  private void followTree() {
    if (hasTreeChanged()) {
      corroboration.askAgain();
    }
    List<Link> links = tree.neighbours();
    links.forEach(this::neighbour);
    for (Link link : List.copyOf(neighbours.keySet())) {
      if (!links.contains(link)) {
        onReset(link);
      }
    }
    for (Tree.Edge edge : new Tree.Edge[] {tree.parent(), tree.backup()}) {
      if (edge != null && edge != parent && edge != backup) {
        neighbour(edge.link).open();
      }
    }
    parent = tree.parent();
    backup = tree.backup();
    childChanges = tree.childChanges();
  }

  private boolean refresh() {
    if (arrivalsSeen != station.credentials.arrivals()) {
      arrivalsSeen = station.credentials.arrivals();
      unwitnessed = unwitnessed.isEmpty() ? unwitnessed : register.witness(unwitnessed);
      // A credential can name one that was unnamed, or show that a listed one is the same device.
      if (absent.hasUnnamed()
          || absent.names().stream().anyMatch(name -> roster.indexOf(name) >= 0)) {
        versionSeen = -1;
      }
    }
    if (versionSeen == register.version()) {
      return false;
    }
    versionSeen = register.version();
    absent = register.absentFrom(roster);
    disputes.onMissing(absent.names());
    corroboration.onAbsent(roster, absent);
    return true;
  }

  private Register.Absent absentFrom(Roster view) {
    return view.equals(roster) && isUpToDate() ? absent : register.absentFrom(view);
  }

  private boolean isUpToDate() {
    return versionSeen == register.version() && arrivalsSeen == station.credentials.arrivals();
  }

  /** Who belongs, and is not in that view. */
  public Status.Absence absenceFrom(Roster view) {
    Register.Absent now = absentFrom(view);
    List<String> passing =
        view.members().stream()
            .filter(each -> !Registration.isJoin(each.serial()) && !register.belongs(each.name()))
            .map(Member::name)
            .toList();
    return new Status.Absence(
        now.names(), isComplete(now, view), passing, now.unsigned().stream().sorted().toList());
  }

  /**
   * The absent, at the addresses that they registered from. A node that has met no other member
   * leaves the search to the directory, since all of a site may be starting at once.
   */
  public List<Member> worthSeeking(Predicate<String> isAccountedFor) {
    return !hasCaughtUp
        ? List.of()
        : absent.names().stream()
            .filter(isAccountedFor.negate())
            .flatMap(device -> Stream.ofNullable(register.find(device)))
            .map(each -> each.asMemberOf(register.group))
            .toList();
  }

  public boolean belongs(String device) {
    return register.belongs(device);
  }

  /** Whether that member's device has signed a leave since it was listed so. */
  public boolean hasLeftSince(Member member) {
    return register.find(member.name()) instanceof Registration latest
        && !latest.isJoin()
        && latest.serial() > member.serial();
  }
}
