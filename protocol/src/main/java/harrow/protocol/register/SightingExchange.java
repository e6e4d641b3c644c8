package harrow.protocol.register;

import static java.util.function.Predicate.not;

import harrow.protocol.frame.RegisterFrame.Headcount;
import harrow.protocol.frame.RegisterFrame.Sightings;
import harrow.protocol.link.Link;
import harrow.protocol.register.Unfinished.Doubt;
import harrow.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the names of absent devices to one neighbour and takes its names, where no registration
 * can be relied on to do so before one of the two goes away (G13).
 */
final class SightingExchange {
  /** That of so many devices is shorter than one registration. */
  private static final int SMALL_CENSUS = 128;

  private final Registrar registrar;
  private final Register register;
  private final Link link;
  private final SharedViews shared;

  /** The neighbour's sightings whose credentials have yet to come. */
  private final Map<String, Sighting> waiting = new LinkedHashMap<>();

  private final Set<String> told = new HashSet<>();
  private final List<String> owed = new ArrayList<>();
  private Register.Absent absent = Register.Absent.NOBODY;

  /** Whether the neighbour can know of some absent device only by these frames. */
  private boolean reliesOnThem;

  /** Until the neighbour has answered it is sent a census, since it may lack their credentials. */
  private boolean hasAnswered;

  private boolean isStale;
  private boolean hasSpoken;
  private boolean mustAnswer;
  private boolean hasOverflowed;
  private int countTold;
  private int countHeard;
  private @Nullable Census heard;

  /** The doubts that the neighbour has been given. */
  private final Set<Doubt> sharedDoubts = new HashSet<>();

  SightingExchange(Registrar registrar, Register register, Link link, SharedViews shared) {
    this.registrar = registrar;
    this.register = register;
    this.link = link;
    this.shared = shared;
  }

  /** The edge has been made anew, and its other end may have dropped what was sent meanwhile. */
  void restart() {
    told.clear();
    isStale = true;
    countTold = 0;
    sharedDoubts.clear();
    hasSpoken = false;
  }

  /** The neighbour may no longer share this node's sightings. */
  void onView() {
    isStale = true;
  }

  void receive(Headcount frame) {
    Census census = Census.read(new Reader(frame.census()));
    if (frame.teller().isEmpty()) {
      heard = census;
    } else {
      registrar.unfinished(register.group).add(new Doubt(frame.teller(), census), false);
    }
  }

  void receive(Sightings frame) {
    hasAnswered = true;
    mustAnswer |= !hasSpoken && !frame.sightings().isEmpty();
    countHeard = frame.belonging();
    int most = registrar.mostWaiting();
    for (byte[] encoded : frame.sightings()) {
      Sighting parsed = Sighting.parse(encoded);
      if (waiting.size() < most) {
        // It is written anew, since the frame's bytes may go on for any length.
        waiting.put(
            parsed.credential().device(), Sighting.of(parsed.credential(), parsed.serial()));
      } else {
        hasOverflowed = true;
      }
    }
    absorb();
  }

  void absorb() {
    waiting.values().removeIf(this::settle);
  }

  private boolean settle(Sighting sighting) {
    Register.Verdict verdict = register.offer(sighting);
    if (verdict == Register.Verdict.NEW) {
      shared.onReported(sighting.credential().device());
      told.add(sighting.credential().device());
    } else if (verdict == Register.Verdict.LACKS_CREDENTIAL
        && !registrar.exchange.isOnItsWay(sighting.credential())) {
      registrar.exchange.fetch(sighting.credential(), link);
    }
    return verdict != Register.Verdict.LACKS_CREDENTIAL && verdict != Register.Verdict.TOO_SOON;
  }

  /** Whom the neighbour has said to belong, and how many if it has learned of more since. */
  List<Census> heard() {
    Census counted = new Census(countHeard, 0, List.of());
    if (heard == null) {
      return countHeard == 0 ? List.of() : List.of(counted);
    }
    return countHeard > heard.count() ? List.of(heard, counted) : List.of(heard);
  }

  /** Passes on those that it has not been given, so that they outlast this node. */
  void share(List<Doubt> doubts) {
    sharedDoubts.retainAll(doubts);
    for (Doubt doubt : doubts) {
      if (!link.isFlooded() && sharedDoubts.add(doubt)) {
        new Headcount(register.group, doubt.teller(), doubt.census().encode()).sendTo(link);
      }
    }
  }

  boolean hasTakenAll() {
    return waiting.isEmpty() && !hasOverflowed;
  }

  boolean hasGivenAll() {
    return owed.isEmpty() && (hasAnswered || !reliesOnThem);
  }

  boolean hasWork() {
    return mustAnswer || !waiting.isEmpty() || !owed.isEmpty();
  }

  /** These are now the absent. */
  void review(Register.Absent latest) {
    countHeard = latest.belonging() < countHeard ? countHeard : 0;
    if (!isStale && latest.equals(absent)) {
      return;
    }
    isStale = false;
    absent = latest;
    if (!told.isEmpty()) {
      told.retainAll(new HashSet<>(latest.names()));
    }
    owed.clear();
    owed.addAll(latest.unsigned());
    if (shared.include(link.name())) {
      owed.removeIf(device -> !shared.wasReported(device));
    }
    reliesOnThem = !owed.isEmpty();
    owed.removeIf(told::contains);
  }

  /** Sends those that have no registration. One frame's worth waits for nothing. */
  void tell(boolean isCalm) {
    while (!owed.isEmpty() && !link.isFlooded() && (isFew() || (isCalm && hasRoom()))) {
      List<String> batch = owed.subList(0, Math.min(owed.size(), Sightings.MOST));
      send(batch);
      batch.clear();
    }
    if (mustAnswer) {
      send(List.of());
    }
  }

  /** The rest must wait. Meanwhile it is given the names, or if they are many, their census. */
  void forewarn() {
    if (absent.belonging() > countTold && (absent.hasUnnamed() || !absent.names().isEmpty())) {

      // A large group's is long, and would be sent again with each frame that this node is given.
      if (countTold == 0 || absent.belonging() <= SMALL_CENSUS) {
        new Headcount(register.group, "", register.census().encode()).sendTo(link);
      }
      countTold = absent.belonging();
      send(isFew() ? absent.names().stream().filter(not(told::contains)).toList() : List.of());
    }
  }

  private boolean isFew() {
    return absent.names().size() <= Sightings.MOST;
  }

  private boolean hasRoom() {
    return !link.isFar() || registrar.pacer.allows(link, Pacer.Share.forAbsent(link));
  }

  private void send(List<String> devices) {
    List<byte[]> batch =
        devices.stream()
            .flatMap(device -> Stream.ofNullable(register.brief(device)))
            .map(Sighting::encoded)
            .toList();
    new Sightings(register.group, absent.belonging(), batch).sendTo(link);
    if (link.isFar() && !isFew() && !batch.isEmpty()) {
      registrar.pacer.onSent(link, batch.stream().mapToInt(each -> each.length).sum());
    }
    told.addAll(devices);
    hasSpoken = true;
    mustAnswer = false;
  }
}
