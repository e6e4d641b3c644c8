package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.SharedKey;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Relays.Standing;
import harrow.protocol.metered.StandingClaims;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Introduces the trees of a group to each other (D3, D4). Each root sends a claim up the backbone,
 * and a node that sees two claims to one group refers the later to the earlier. It gives hints
 * only: whoever is found must still prove its grant.
 */
public final class Directory {
  /** Overflow forgets the group claimed longest ago. */
  private static final int MAX_GROUPS = 8192;

  private static final long FIRST_CLAIM_GAP_US = 500 * MS;
  private static final long CLAIM_GAP_US = 20 * SECOND;
  private static final long CLAIM_LIFE_US = 45 * SECOND;

  /**
   * A claim, and the child that it came from, or null for our own. One referral goes back that way,
   * and one that names a twin, so that none can circle while the backbone changes.
   */
  private record Heard(
      Contact claimant, long rank, @Nullable Link from, @Nullable Link forTwin, long expiresUs) {
    Heard after(boolean twin) {
      return new Heard(claimant, rank, twin ? from : null, twin ? null : forTwin, expiresUs);
    }
  }

  private static final class Schedule {
    long nextUs;
    int referralsDue;
    boolean twinDue;
    long gapUs = FIRST_CLAIM_GAP_US;

    Schedule(long nextUs) {
      this.nextUs = nextUs;
    }
  }

  private final Station station;
  private final Links links;
  private final Neighbours neighbours;
  private final Introductions introductions;
  private final Seeker seeker;
  private final Backbone backbone;
  private final Knocker knocker;
  private final Pseudonyms pseudonyms;
  private final StandingClaims standing = new StandingClaims();
  private final BiConsumer<String, Contact> introduce;
  private final BiConsumer<String, Contact> noteClaim;
  private final LinkedHashMap<String, List<Heard>> claims = new LinkedHashMap<>();
  private final Map<String, Schedule> mine = new HashMap<>();
  private Address claimedAt;
  private long movedUs = LONG_AGO;

  /**
   * Makes the directory.
   *
   * @param introduce is told of a node that may head another tree of one of our groups
   * @param noteClaim is told of every claim that a peer passes on
   */
  public Directory(
      Station station,
      Links links,
      List<Address> seeds,
      List<Address> peers,
      boolean knewPeers,
      BiConsumer<String, Contact> introduce,
      BiConsumer<String, Contact> noteClaim) {
    this.noteClaim = noteClaim;
    this.station = station;
    this.links = links;
    this.introduce = introduce;
    claimedAt = station.contact().address();
    neighbours = new Neighbours(station, links, seeds, peers);
    introductions = new Introductions(station, links);
    seeker = new Seeker(station, links, neighbours);
    backbone = new Backbone(station, links, neighbours);
    knocker = new Knocker(station, links, neighbours, backbone, knewPeers);
    pseudonyms = new Pseudonyms(station, links);
  }

  /** Says, at each poll, whether this node heads a tree of the group. */
  public void stand(String group, boolean root) {
    if (!root) {
      mine.remove(group);
      return;
    }
    Schedule schedule = mine.get(group);
    if (schedule == null) {
      schedule = new Schedule(station.nowUs());
      mine.put(group, schedule);
    }
    if (station.agenda.due(schedule.nextUs) && !station.contact().address().isWildcard()) {
      schedule.referralsDue = Math.min(schedule.referralsDue + 1, Referral.MAX_RIVALS);
      schedule.twinDue = true;
      onClaim(null, new Claim(group, station.contact(), schedule.gapUs > FIRST_CLAIM_GAP_US));
      schedule.nextUs = station.nowUs() + schedule.gapUs;
      schedule.gapUs = Math.min(CLAIM_GAP_US, 2 * schedule.gapUs);
      station.agenda.wakeAt(schedule.nextUs);
    }
  }

  void receive(Link from, Claim claim) {
    pseudonyms.onClaim(from, claim.group(), claim.claimant().name());
    pseudonyms
        .meantBy(from, claim.group())
        .ifPresent(group -> {
          onClaim(from, claim.naming(group));
          noteClaim.accept(group, claim.claimant());
        });
  }

  void receive(Link from, Referral referral) {
    pseudonyms
        .meantBy(from, referral.group())
        .ifPresent(group -> onReferral(from, referral.naming(group)));
  }

  void receive(Link from, SharedKey key) {
    if (pseudonyms.onKey(from, key)) {
      claimAfresh();
    }
  }

  private void onClaim(@Nullable Link from, Claim claim) {
    List<Heard> heard = claims.getOrDefault(claim.group(), new ArrayList<>());
    claims.putLast(claim.group(), heard);
    if (claims.size() > MAX_GROUPS) {
      claims.pollFirstEntry();
    }
    String name = claim.claimant().name();
    heard.removeIf(this::isExpired);
    Contact namesake =
        heard.stream()
            .map(Heard::claimant)
            .filter(other ->
                other.name().equals(name) && !other.address().equals(claim.claimant().address()))
            .findAny()
            .orElse(null);
    if (namesake != null) {
      // V18: unless it has merely moved, there are two of that name. Each is told of the other.
      onReferral(null, new Referral(claim.group(), name, List.of(claim.claimant())));
    }
    heard.removeIf(other -> other.claimant.name().equals(name));
    List<Contact> rivals = heard.stream().map(Heard::claimant).toList();
    if (heard.size() == Referral.MAX_RIVALS) {
      // The best is kept however old, since it is the likeliest to be a root still.
      boolean oldestIsBest = heard.stream().allMatch(other -> other.rank >= heard.getFirst().rank);
      heard.remove(oldestIsBest ? 1 : 0);
    }
    heard.add(
        new Heard(
            claim.claimant(),
            Rank.of(claim.group(), claim.claimant()),
            from,
            from,
            station.nowUs() + (claim.standing() ? StandingClaims.LIFE_US : CLAIM_LIFE_US)));
    if (namesake != null) {
      onReferral(null, new Referral(claim.group(), name, List.of(namesake)));
    }
    Link parent = backbone.parent();
    // A first claim stops at the first rival, which spreads the load of a cold start.
    if (parent != null && parent != from && (claim.insist() || rivals.isEmpty())) {
      (parent.isMetered() ? standing.thin(station.nowUs(), claim) : Optional.of(claim))
          .ifPresent(onward -> passUp(from, onward, parent));
    } else if (!rivals.isEmpty()) {
      onReferral(null, new Referral(claim.group(), name, rivals));
      if (claim.insist()) {
        // The claimant may be unable to reach the best, whose members may reach it (T11).
        Contact best =
            Collections.min(
                rivals, Comparator.comparingLong(rival -> Rank.of(claim.group(), rival)));
        onReferral(null, new Referral(claim.group(), best.name(), List.of(claim.claimant())));
      }
    }
  }

  private void passUp(@Nullable Link from, Claim claim, Link parent) {
    Claim onward =
        (from == null ? claim : claim.passedBy(from))
            .naming(pseudonyms.nameFor(parent, claim.group()));
    // Claims fall due together and in one order, so a full link would drop the same ones each time.
    if (from == null && !parent.isFlooded()) {
      onward.sendTo(parent);
    } else {
      onward.passOnTo(parent, onward.way(), claim.group(), claim.claimant().name());
    }
  }

  private void onReferral(@Nullable Link from, Referral referral) {
    // One that names this node as the rival is on its way to a twin.
    if (referral.claimant().equals(station.contact().name())
        && referral.rivals().stream().noneMatch(this::isThisNode)) {
      follow(referral);
      return;
    }
    List<Heard> heard = claims.getOrDefault(referral.group(), List.of());
    for (int i = 0; i < heard.size(); i++) {
      Heard claim = heard.get(i);
      boolean twin = namesTwin(referral);
      if ((twin ? claim.forTwin : claim.from) instanceof Link child
          && claim.claimant.name().equals(referral.claimant())
          && !(twin && referral.rivals().getFirst().address().equals(claim.claimant.address()))) {
        List<Integer> way = from == null ? List.of() : List.of(Claim.markOf(from));
        referral
            .naming(pseudonyms.nameFor(child, referral.group()))
            .passOnTo(child, way, referral.group(), referral.claimant() + (twin ? " twin" : ""));
        heard.set(i, claim.after(twin));
      }
    }
  }

  private static boolean namesTwin(Referral referral) {
    return referral.rivals().size() == 1
        && referral.rivals().getFirst().name().equals(referral.claimant());
  }

  private boolean isThisNode(Contact other) {
    return other.name().equals(station.contact().name())
        && other.address().equals(station.contact().address());
  }

  /** One referral is followed for each claim, so nobody can make us dial at will. */
  private void follow(Referral referral) {
    Schedule schedule = mine.get(referral.group());
    if (schedule != null && schedule.twinDue && namesTwin(referral)) {
      // Stale claims draw referrals too, and must not use up this one.
      schedule.twinDue = false;
      introduce.accept(referral.group(), referral.rivals().getFirst());
    } else if (schedule != null && schedule.referralsDue > 0) {
      schedule.referralsDue--;
      // One tree is enough to meet, but a claim may be stale, so the rest are tried if there is
      // room.
      List<Contact> rivals = new ArrayList<>(referral.rivals());
      rivals.sort(Comparator.comparingLong(rival -> Rank.of(referral.group(), rival)));
      for (int i = 0; i < rivals.size() && (i == 0 || links.budget().hasSpare()); i++) {
        introduce.accept(referral.group(), rivals.get(i));
      }
    }
  }

  public void onBeacon(Link from, Beacon beacon) {
    backbone.onBeacon(from, beacon);
    if (beacon.toParent() || from == backbone.parent()) {
      introductions.include(from);
    }
  }

  public void onIntroduction(Link from, Introduction introduction) {
    if (introduction.others().isEmpty()) {
      introductions.include(from);
    } else {
      neighbours.onIntroduction(from, introduction.others());
    }
  }

  public void onKnock(Address from, byte[] datagram) {
    knocker.onKnock(from, datagram);
  }

  /** Asks the nodes of the local networks that may know more than this one to dial it (R7). */
  public void knock() {
    knocker.knock();
  }

  /** Takes those addresses as a given peer's, and returns whether a node answers at any. */
  public boolean seek(List<Address> peer) {
    return neighbours.seek(peer);
  }

  public void forget(Address former) {
    neighbours.forget(former);
  }

  /** Where the seeds and the names that are sought lead now. */
  public List<Address> given() {
    return neighbours.where(Neighbours.Entry::isGiven).map(entry -> entry.address).toList();
  }

  /** Whether nobody has been met there, and a node answers at another address of the same name. */
  public boolean isSpare(Address address) {
    return neighbours.isSpare(address);
  }

  public void onRevocation() {
    backbone.onRevocation();
  }

  /** Of nodes that this one has been told of, and may never have met. */
  public Stream<Contact> reserves() {
    return neighbours.reservesOf(_ -> true);
  }

  public void onReset(Link link) {
    pseudonyms.onReset(link);
    introductions.onReset(link);
    backbone.onReset(link);
  }

  /** That peer has a new address, which those who were introduced to it should have. */
  public void onMoved(Link link) {
    introductions.onMoved(link);
  }

  public void onAnswer(Link link) {
    pseudonyms.onAnswer(link);
    backbone.onAnswer(link);
    Standing standing = neighbours.standingOf(link);
    links.relays().adopt(link, standing);
    if (standing != Standing.INTRODUCED || links.relays().contains(link)) {
      introductions.ask(link);
    }
  }

  public void poll() {
    seeker.poll(backbone.isSettled());
    introductions.poll();
    if (backbone.poll() || hasMoved()) {
      claimAfresh();
    }
    knocker.poll();
  }

  private void claimAfresh() {
    standing.forget();
    for (Schedule schedule : mine.values()) {
      schedule.nextUs = Math.min(schedule.nextUs, station.nowUs());
      schedule.gapUs = Math.min(schedule.gapUs, 2 * FIRST_CLAIM_GAP_US);
    }
  }

  /** At most once in a fade, since peers could make it seem to move as often as they like. */
  private boolean hasMoved() {
    Address address = station.contact().address();
    if (address.equals(claimedAt) || station.nowUs() - movedUs < Promised.FADE_US) {
      return false;
    }
    claimedAt = address;
    movedUs = station.nowUs();
    return true;
  }

  private boolean isExpired(Heard heard) {
    return station.nowUs() > heard.expiresUs;
  }
}
