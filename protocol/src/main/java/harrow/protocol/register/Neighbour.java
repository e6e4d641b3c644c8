package harrow.protocol.register;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.RegisterFrame.Digest;
import harrow.protocol.frame.RegisterFrame.Listing;
import harrow.protocol.frame.RegisterFrame.Summary;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.frame.RegisterFrame.Want;
import harrow.protocol.link.Link;
import harrow.protocol.register.Pacer.Share;
import harrow.protocol.revocation.Sketch;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the register in line with one neighbour's (G5). The two compare once, when the edge is
 * made, and from then on each sends the other what changes.
 */
final class Neighbour {
  /** About a packet, so that a roll call that is queued behind it hardly waits. */
  private static final int FAR_BATCH = 6;

  /** The registrations of so few absent devices go without waiting for the pacer. */
  private static final int FEW = 2;

  /** About what a comparison of small registers costs, both ways. */
  private static final int COMPARISON_BYTES = 100;

  /** A list of so many fingerprints is shorter than a roll call's answer. */
  private static final int SMALL_REGISTER = 16;

  /**
   * Each frame costs a neighbour a turn of its group, so those of members who are present gather.
   */
  private static final long NEAR_GAP_US = 2 * Agenda.SECOND;

  final Link link;
  private final Station station;
  private final Register register;
  private final Pacer pacer;
  private final Inbox inbox;
  private final SightingExchange sightings;
  private final SharedViews shared;
  private final Predicate<Link> isVetted;

  /**
   * The devices whose registrations it lacks. The view itself tells it of those who are present.
   */
  private final LinkedHashSet<String> owedOfAbsent = new LinkedHashSet<>();

  private final LinkedHashSet<String> owedOfPresent = new LinkedHashSet<>();

  /** It comes from outside the view, or came while this node was behind, so it may know more. */
  private final boolean isStranger;

  private Roster roster;
  private @Nullable RegisterFrame unanswered;

  /** What this node must ask for, to end the comparison. */
  private @Nullable List<Long> wanted;

  private boolean awaitsVetting;
  private boolean wasSentOwn;
  private boolean hasBegun;
  private boolean mustOpen;
  private boolean hasSpoken;
  private boolean isCompared;
  private boolean saidDone;
  private boolean hasWarned;
  private boolean hasBeenDone;
  private boolean wasToldDone;
  private boolean wasWarned;
  private long sentUs = Agenda.LONG_AGO;

  Neighbour(
      Station station,
      Registrar registrar,
      Register register,
      Link link,
      Roster roster,
      SharedViews shared,
      boolean isBehind,
      Predicate<Link> isVetted) {
    this.isVetted = isVetted;
    this.shared = shared;
    this.station = station;
    this.register = register;
    this.link = link;
    this.roster = roster;
    pacer = registrar.pacer;
    inbox = new Inbox(station, registrar, register, link);
    sightings = new SightingExchange(registrar, register, link, shared);
    isStranger = isBehind || roster.indexOf(link.name()) < 0;
  }

  /** The lower end of an edge begins the comparison. */
  void open() {
    mustOpen = true;
    sightings.restart();
  }

  void onView(Roster next) {
    roster = next;
    sightings.onView();
    List<String> owed = new ArrayList<>(owedOfAbsent);
    owedOfAbsent.clear();
    if (!shared.include(link.name())) {
      owed.addAll(owedOfPresent);
      owedOfPresent.clear();
    }
    owed.forEach(this::owe);
  }

  void owe(String device) {
    boolean sighted =
        isShownByView(device)
            || (shared.showed(link.name(), device) && register.belongs(device) && !isSmall());
    (sighted ? owedOfPresent : owedOfAbsent).add(device);
  }

  /** A visitor that has come to belong is listed as a visitor until the next view. */
  private boolean isShownByView(String device) {
    int place = roster.indexOf(device);
    return place >= 0 && (roster.get(place).belongs() || !register.belongs(device));
  }

  /** All of a small group's register costs less than a change of view, so nothing is put off. */
  private boolean isSmall() {
    return register.registrations().size() + register.sightings().size() <= SMALL_REGISTER;
  }

  private void oweOnly(List<String> devices) {
    owedOfAbsent.clear();
    owedOfPresent.clear();
    devices.forEach(this::owe);
  }

  void receive(RegisterFrame frame) {
    switch (frame) {
      case Digest _, Listing _ -> onDescription(frame);
      case Summary summary -> {
        // It is refused now, if it is malformed, rather than when its turn comes.
        var _ = new Sketch(0, summary.sketch());
        onDescription(frame);
      }
      case RegisterFrame.Inquiry _ -> {
        // It was sent before the two were neighbours, and their comparison answers it.
        return;
      }
      case RegisterFrame.Headcount theirs -> {
        sightings.receive(theirs);
        return;
      }
      case RegisterFrame.Sightings theirs -> {
        sightings.receive(theirs);
        return;
      }
      case RegisterFrame.Attest _, RegisterFrame.Attestation _ ->
          throw new IllegalArgumentException("not a part of the comparison");
      case Want want -> {
        Set<Long> lacking = new HashSet<>(want.fingerprints());
        if (!lacking.isEmpty()) {
          // It does not count a "done" that came with a description of more than it holds.
          wasToldDone = false;
          register.registrations().stream()
              .filter(each -> lacking.contains(each.fingerprint()))
              .forEach(each -> owe(each.device()));
        }
        isCompared = true;
        saidDone = want.done();
      }
      case Updates updates -> {
        inbox.addAll(updates.registrations());
        saidDone = updates.done();
      }
    }
    hasSpoken = true;
    if (!(frame instanceof Summary || frame instanceof Listing)) {
      hasWarned = !frame.done();
    }
  }

  private void onDescription(RegisterFrame theirs) {
    if (isCompared) {
      sightings.restart();
    }
    unanswered = theirs;
    mustOpen = false;
    hasBegun = true;
    isCompared = false;
    // It is noted now, since a later word may come before this is resolved.
    saidDone = theirs.done();
  }

  /** The first half of a poll: takes in what it has sent. */
  void absorb(boolean isCalm) {
    sightings.absorb();
    inbox.drain(
        roster,
        device -> {
          owedOfAbsent.remove(device);
          owedOfPresent.remove(device);
        });
    if (inbox.takeOverflow()) {
      mustOpen = true;
      isCompared = false;
    }
    if (unanswered instanceof RegisterFrame theirs
        && mayBeTold()
        && !link.isFlooded()
        && (isCheapToAnswer(theirs) || (isCalm && pacer.allows(link, comparisonShare())))) {
      unanswered = null;
      Comparison.resolve(register, theirs)
          .ifPresentOrElse(
              difference -> onResolved(theirs, difference),
              () -> describe(Comparison.fuller(register, theirs)));
    }
  }

  private boolean mayBeTold() {
    awaitsVetting = !isVetted.test(link);
    return !awaitsVetting;
  }

  private boolean isCheapToAnswer(RegisterFrame theirs) {
    return !link.isFar()
        || isSmall()
        || (theirs instanceof Digest digest && Arrays.equals(digest.digest(), register.digest()));
  }

  /** It is a neighbour no longer. What it sent last is taken, as far as that can be checked. */
  void salvage() {
    inbox.salvage();
  }

  private void onResolved(RegisterFrame theirs, Comparison.Difference difference) {
    oweOnly(difference.theyLack());
    wanted = difference.weLack();
    isCompared = true;
    saidDone &= wanted.isEmpty();
  }

  /** The description covers all that has changed so far. */
  private void describe(RegisterFrame ours) {
    oweOnly(List.of());
    isCompared = false;
    wasToldDone = ours.done();
    if (link.isFar() && !isSmall()) {
      pacer.onSent(link, Codec.encode(ours).length);
    }
    ours.sendTo(link);
  }

  /**
   * Whether its side of the tree may know of an absent device that this node has yet to hear of.
   */
  boolean mayKnowMore() {
    hasBeenDone |= isDone();
    if (isFellow()) {
      return hasWarned || !sightings.hasTakenAll();
    }
    return hasSpoken ? !isDone() : isStranger && roster.indexOf(link.name()) >= 0;
  }

  /** It has seen what this node has, and would say if it knew more. Comparing with it can wait. */
  private boolean isFellow() {
    return (!isStranger || hasBeenDone) && !isSmall();
  }

  private Share comparisonShare() {
    return isFellow() && !hasWarned ? unhurried() : Share.MODEST;
  }

  private Share unhurried() {
    return link.isCongested() && !isSmall() ? Share.TRICKLE : Share.IDLE;
  }

  /** Whether a poll could do anything for it, though nothing new had come. */
  boolean hasWork() {
    return mustOpen
        || awaitsVetting
        || unanswered != null
        || wanted != null
        || !owedOfAbsent.isEmpty()
        || !owedOfPresent.isEmpty()
        || !inbox.isEmpty()
        || sightings.hasWork()
        || link.isFlooded();
  }

  boolean isDone() {
    return isCompared && saidDone && !inbox.mayConcernAbsent(roster) && sightings.hasTakenAll();
  }

  /** Whom it has said to belong, if it has yet to name them all. */
  List<Census> unfinished() {
    return isDone() ? List.of() : sightings.heard();
  }

  /**
   * The second half of a poll: sends what it lacks.
   *
   * @param sideIsDone whether this node holds all that its own side knows of absent devices
   * @param isCalm whether no view is changing, so that there is time for bulk
   */
  void tell(
      boolean sideIsDone, boolean isCalm, Register.Absent absent, List<Unfinished.Doubt> doubts) {
    sightings.review(absent);
    if (!mayBeTold()) {
      return;
    }
    boolean isMember = roster.indexOf(link.name()) >= 0;
    if (isMember) {
      sightings.share(doubts);
      sightings.tell(isCalm);
    }
    tellRegistrations(sideIsDone && sightings.hasGivenAll(), isCalm, !absent.names().isEmpty());
    if (isMember && isBehindOnAbsent(absent) && !link.isFlooded()) {
      sightings.forewarn();
    }
  }

  private boolean isBehindOnAbsent(Register.Absent absent) {
    return (!isCompared && !isFellow())
        || !owedOfAbsent.isEmpty()
        || !sightings.hasGivenAll()
        || (absent.hasUnnamed() && !shared.include(link.name()));
  }

  private void tellRegistrations(boolean sideIsDone, boolean isCalm, boolean missesAny) {
    if (link.isFlooded()) {
      return;
    }
    if (isStranger && !wasSentOwn && link.isFar() && roster.indexOf(link.name()) >= 0) {
      introduce();
    }
    if (!hasBegun && link.isFar() && (isStranger || !isSmall())) {
      meet(isCalm, missesAny && isSmall());
    } else {
      hasBegun = true;
    }
    if (mustOpen && hasBegun) {
      mustOpen = false;
      RegisterFrame opening = Comparison.opening(register, sideIsDone);
      wasWarned = opening instanceof Digest ? !sideIsDone : wasWarned;
      describe(opening);
    }
    List<byte[]> batch = isCompared ? nextBatch(isCalm) : List.of();
    boolean done = sideIsDone && owedOfAbsent.isEmpty();
    boolean isNews =
        isCompared ? wanted == null && done != wasToldDone : !isSmall() && done == wasWarned;
    if (!batch.isEmpty() || isNews) {
      new Updates(register.group, done, batch).sendTo(link);
      wasToldDone = done;
      wasWarned = !done;
    }
    if (wanted != null) {
      new Want(register.group, done, wanted).sendTo(link);
      wasToldDone = done;
      wasWarned = !done;
      wanted = null;
    }
  }

  /** A merge needs the uplink, so the two compare only after it, unless one has names to tell. */
  private void meet(boolean isCalm, boolean missesAny) {
    if (missesAny) {
      mustOpen = hasBegun = true;
    } else if (mustOpen
        && isCalm
        && roster.indexOf(link.name()) >= 0
        && pacer.allows(link, comparisonShare())) {
      hasBegun = true;
      pacer.onSent(link, COMPARISON_BYTES);
    }
  }

  /** A joiner's own goes with its first view, so that all can miss it however soon it is lost. */
  private void introduce() {
    wasSentOwn = true;
    if (register.find(station.identity.name()) instanceof Registration own
        && pacer.takeIntroduction()) {
      new Updates(register.group, wasToldDone, List.of(own.encoded())).sendTo(link);
      wasWarned = !wasToldDone;
    }
  }

  private List<byte[]> nextBatch(boolean isCalm) {
    int most = allowance(isCalm);
    List<byte[]> batch = new ArrayList<>();
    for (LinkedHashSet<String> owed : List.of(owedOfAbsent, owedOfPresent)) {
      while (!owed.isEmpty() && batch.size() < most) {
        if (register.find(owed.removeFirst()) instanceof Registration registration) {
          batch.add(registration.encoded());
        }
      }
    }
    if (!batch.isEmpty()) {
      sentUs = station.nowUs();
      if (link.isFar()) {
        pacer.onSent(link, batch.stream().mapToInt(each -> each.length).sum());
      }
      if (!owedOfAbsent.isEmpty() || !owedOfPresent.isEmpty()) {
        station.agenda.wakeAt(sentUs + Agenda.TICK_US);
      }
    }
    return batch;
  }

  /** How many registrations may go now. */
  private int allowance(boolean isCalm) {
    int owed = owedOfAbsent.size() + owedOfPresent.size();
    if (owed == 0 || !station.agenda.due(sentUs + Agenda.TICK_US)) {
      return 0;
    }
    if (!link.isFar()) {
      boolean waits =
          link.hasStarvedEnd()
              || (owed < Updates.MOST && !isSmall() && !station.agenda.due(sentUs + NEAR_GAP_US));
      return waits ? Math.min(Updates.MOST, owedOfAbsent.size()) : Updates.MOST;
    }

    Share share = owedOfAbsent.isEmpty() ? unhurried() : Share.forAbsent(link);
    if (isCalm && pacer.allows(link, share)) {
      return FAR_BATCH;
    }
    // These follow the install, so a newcomer knows who is missing before its first outcome.
    return owedOfAbsent.size() <= FEW && roster.indexOf(link.name()) >= 0 ? owedOfAbsent.size() : 0;
  }
}
