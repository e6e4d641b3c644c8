package harrow.protocol.revocation;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.AskDigest;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Vetting;
import harrow.protocol.roster.Roster;
import harrow.protocol.service.Service;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the peers that a node has lost touch with for their revocations, before it takes a device
 * into a group (R7). A device that turns up may be only the first of many to come into range, and
 * the others may know that it is revoked.
 */
public final class Vetter implements Service, Vetting {
  /** A question counts if it left this long after the device turned up, which outlasts a fade. */
  static final long LAG_US = 2 * Promised.FADE_US;

  /** Devices that turn up this close together share their last question. */
  private static final long SHARED_US = Promised.FADE_US / 2;

  /** A revocation has this long to take effect, so an answer is good for as long. */
  private static final long FRESH_US = Promised.SPLIT_US;

  /** All of a site's nodes may be asking at once, and these dials share its uplink. */
  private static final int MOST_FAR_REMEMBERED = 3;

  /** How many of them a narrow uplink has room for in all, while it carries a merge. */
  private static final int MOST_FAR_IF_NARROW = 2 * MOST_FAR_REMEMBERED;

  private final Station station;
  private final Links links;
  private final RevocationExchange exchange;
  private final Supplier<List<Address>> given;
  private final Supplier<List<Address>> remembered;
  private final Predicate<String> sharesView;
  private final Questions questions;
  private final Function<Address, @Nullable String> nameAt;

  /** When each stream began with a digest. It brings any news for as long as it lasts (R1). */
  private final Map<Link, Long> subscribedUs = new HashMap<>();

  private final Map<Link, Long> askedUs = new HashMap<>();

  /** The addresses that have answered a dial, but not yet with a whole handshake, and when. */
  private final Map<Address, Long> delayedUs = new HashMap<>();

  /** For those of them that may still need a dial, when they were probed. */
  private final Map<Address, Long> probedUs = new LinkedHashMap<>();

  /** A merge deals with a device several times, and on a slow path those are seconds apart. */
  private final Map<Link, Long> clearedUs = new HashMap<>();

  /** When each device was last in a view with this node. */
  private final Map<Link, Long> listedUs = new HashMap<>();

  /** When a view lost each of those that views have lately lost, by name. */
  private final Map<String, Long> partedUs = new HashMap<>();

  /** Those that have yet to be counted, oldest first, and when the latest left. */
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();

  private long roundUs = LONG_AGO;
  private final Set<Address> askedInRound = new HashSet<>();

  /** The node has what every peer knew that could be reached at that time. */
  private long informedUs = LONG_AGO;

  private Meeting meeting = new Meeting();
  private long polledUs;
  private long wokeUs = LONG_AGO;

  /**
   * @param sharesView whether an open view lists that device, whose news then comes by the tree
   * @param nameAt who was last met at an address, if anybody
   * @param knock asks the nodes of the local networks to dial this one (D9)
   */
  public Vetter(
      Station station,
      Links links,
      RevocationExchange exchange,
      Supplier<List<Address>> given,
      Supplier<List<Address>> remembered,
      Predicate<String> sharesView,
      Function<Address, @Nullable String> nameAt,
      Runnable knock) {
    this.nameAt = nameAt;
    this.sharesView = sharesView;
    this.station = station;
    this.links = links;
    this.exchange = exchange;
    this.given = given;
    this.remembered = remembered;
    questions = new Questions(station, links, given, knock);
    polledUs = station.nowUs();
  }

  @Override
  public void poll() {
    noticeWaking();
    clearedUs.values().removeIf(atUs -> station.nowUs() - atUs >= Promised.HEAL_US);
    partedUs.values().removeIf(atUs -> station.nowUs() - atUs >= Promised.HEAL_US);
    askedUs.values().removeIf(this::isStale);
    delayedUs.values().removeIf(this::isStale);
    probedUs.keySet().retainAll(delayedUs.keySet());
    probedUs.entrySet().removeIf(peer -> settleProbe(peer.getKey(), peer.getValue()));
  }

  /**
   * A peer that answers a bare header, and not a probe, has lost its end of the session. Only a
   * handshake can then bring the answer that the device waits for. Returns whether that is decided.
   */
  private boolean settleProbe(Address peer, long sinceUs) {
    if (!(links.at(peer) instanceof Link link) || !link.hasSession() || link.hasAnswered(sinceUs)) {
      return true;
    }
    boolean isOverdue = station.agenda.due(link.answerDueUs(sinceUs, Promised.LONGEST_RTT_US));
    // On a full uplink the answer is more likely in a queue, which a dial would only lengthen.
    if (isOverdue && !link.isCongested() && !link.isPeerLimited()) {
      links.redial(peer);
    }
    return isOverdue;
  }

  private boolean isStale(long atUs) {
    return station.nowUs() - atUs >= FRESH_US;
  }

  private void noticeWaking() {
    // The clock of a machine that sleeps stands still, and only its peers' clocks show that.
    long nowUs = station.nowUs() + station.agenda.slipUs();
    if (nowUs - polledUs > FRESH_US) {
      wokeUs = station.nowUs();
      meeting = new Meeting();
      partedUs.clear();
    }
    polledUs = nowUs;
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    if (frame instanceof Preamble) {
      subscribedUs.putIfAbsent(from, station.nowUs());
    } else if (frame instanceof AskDigest) {
      from.beginStream();
    }
  }

  @Override
  public void onReset(Link link) {
    subscribedUs.remove(link);
    // The link may pass to another credential of that name.
    listedUs.remove(link);
    clearedUs.remove(link);
    if (!link.isDown()) {
      askedUs.remove(link);
    }
  }

  @Override
  public void onDelay(Address dialled) {
    Link relayed = dialled.isRelayed() ? links.at(dialled) : null;
    Address peer = relayed != null ? relayed.contact().address() : dialled;
    Link link = links.at(peer);
    if (link != null && hasAgreed(link, wokeUs)) {
      return;
    }
    if (delayedUs.putIfAbsent(peer, station.nowUs()) == null
        && link != null
        && link.hasSession()
        && !isStale(links.queries.askedUs(link))) {
      probedUs.put(peer, station.nowUs());
      link.probe();
    }
  }

  @Override
  public void onAnswer(Link link) {
    delayedUs.keySet().removeIf(peer -> links.at(peer) == link);
  }

  @Override
  public boolean hasSlept() {
    noticeWaking();
    return informedUs < wokeUs + LAG_US
        && station.nowUs() - wokeUs < Promised.HEAL_US
        && subscribedUs.keySet().stream().noneMatch(this::hasWaited);
  }

  /** A neighbour that has not given this node up shows that it was another that slept. */
  private boolean hasWaited(Link link) {
    return link.isWatched()
        && subscribedUs.getOrDefault(link, wokeUs) < wokeUs
        && hasAnsweredSince(link, wokeUs);
  }

  /** After a pause old answers may have just been read, and after a sleep they seem recent. */
  private static boolean hasAnsweredSince(Link link, long sinceUs) {
    return link.hasAnswered(sinceUs) && link.answeredUs() + link.minRttUs() / 2 >= sinceUs;
  }

  @Override
  public void onViewEnded(Roster former, Roster next, Predicate<Link> wasListed) {
    if (former.size() > 0
        && next.members().stream()
            .anyMatch(member -> former.indexOf(member.name()) < 0 && member.belongs())) {
      meeting.onMerged(station.nowUs());
    }
    listedUs.keySet().removeIf(link -> !link.isLively());
    if (!hasSlept()) {
      former.members().stream()
          .filter(member -> next.size() > 0 && next.indexOf(member.name()) < 0)
          .forEach(member -> partedUs.put(member.name(), station.nowUs()));
      links.all().stream()
          .filter(link -> link.isLively() && wasListed.test(link))
          .forEach(link -> listedUs.put(link, station.nowUs()));
    }
  }

  /** Whether it has never lost touch since it was cleared, or since it shared a view. */
  private boolean hasStayed(Link device) {
    long listed = listedUs.getOrDefault(device, LONG_AGO);
    return device.isLively()
        && (device.inTouchSinceUs() < clearedUs.getOrDefault(device, LONG_AGO)
            || (device.inTouchSinceUs() < listed && device.hasAnswered(listed)));
  }

  @Override
  public boolean clears(Link device, long sinceUs, Merge merge) {
    boolean wasLost = merge.pairs() > 0;
    boolean slept = hasSlept();
    if (!slept && hasStayed(device)) {
      return true;
    }
    long awakeUs = slept ? wokeUs : LONG_AGO;
    List<Address> unheard = unheardBut(device, awakeUs, MOST_FAR_REMEMBERED);
    boolean lacksNews =
        !unheard.isEmpty() && (slept || wasLost || mayHaveBeenAway(device, unheard));
    if (!lacksNews && !isNewHere(device, awakeUs)) {
      return true;
    }
    if (!device.isLively()) {
      // The others are not troubled for one that may be gone.
      askForDigest(device);
      return false;
    }
    for (Address peer : unheard) {
      if (links.at(peer) instanceof Link link && link.isLively()) {
        askForDigest(link);
      }
    }
    boolean awaitsReplies =
        questions.query(
            links.budget().isNarrow() ? unheard : unheardBut(device, awakeUs, Long.MAX_VALUE),
            sinceUs);
    long countsFromUs =
        Math.min(Math.max(arrivalOf(device, wasLost), awakeUs), sinceUs + FRESH_US) + LAG_US;
    long arrivedUs = Math.min(Math.max(device.inTouchSinceUs(), awakeUs), sinceUs + LAG_US);
    long endUs =
        unheard.stream().anyMatch(peer -> mayBeStalled(peer, device, arrivedUs, slept))
            ? meeting.endUs(arrivedUs, merge)
            : LONG_AGO;
    // However peers take turns at answering, they keep the device waiting no longer than this.
    long latestUs = Math.max(sinceUs + FRESH_US, endUs + Briefing.DIGEST_US);
    if (station.agenda.due(endUs) && (station.nowUs() >= latestUs || !isAnswerComing(device))) {
      for (Round round : rounds) {
        informedUs = round.isOverdue(station.agenda) ? round.askedUs : informedUs;
      }
      rounds.removeIf(round -> round.askedUs <= informedUs);
      if (informedUs >= countsFromUs && !isStale(informedUs)) {
        clearedUs.put(device, station.nowUs());
        return true;
      }
    }
    long lastCallUs = endUs - SHARED_US - 2 * merge.roundTripUs();
    if (!awaitsReplies
        && station.agenda.due(Math.min(roundAt(countsFromUs), roundAt(lastCallUs)))) {
      beginRound(unheard);
    }
    // A far peer that has answered makes room for the next, which need not wait for another round.
    for (Address peer : unheard) {
      if (!awaitsReplies && questions.isWorthAskingEarly(peer) && askedInRound.add(peer)) {
        questions.ask(peer);
      }
    }
    // Only the first round that counts for a device costs repeats.
    rounds.stream()
        .filter(
            round -> round.askedUs >= countsFromUs && round.canEndWithin(FRESH_US, station.nowUs()))
        .findFirst()
        .filter(round -> round.takeRepeat(station.agenda))
        .ifPresent(_ -> questions.repeat(unheard, delayedUs.keySet()));
    return false;
  }

  /** When the next round is due, if one should leave at that time or soon after. */
  private long roundAt(long wantedUs) {
    long nextUs = roundUs + LAG_US;
    return roundUs < wantedUs ? Math.clamp(wantedUs, roundUs + SHARED_US, nextUs) : nextUs;
  }

  /** The peers that are worth asking. */
  private List<Address> unheardBut(Link device, long awakeUs, long mostFar) {
    Predicate<Address> isOutOfTouch =
        peer -> !station.isAt(peer) && links.at(peer) != device && !isHeard(peer, awakeUs);
    Predicate<Address> hasNotAgreed =
        peer -> !(links.at(peer) instanceof Link link && hasAgreed(link, awakeUs));
    Map<Boolean, List<Address>> byNearness =
        remembered.get().stream()
            .filter(isOutOfTouch)
            .collect(Collectors.partitioningBy(this::isNear));
    return Stream.of(
            given.get().stream().filter(isOutOfTouch),
            byNearness.getOrDefault(true, List.of()).stream(),
            byNearness.getOrDefault(false, List.of()).stream()
                .limit(links.budget().isNarrow() ? MOST_FAR_IF_NARROW : Long.MAX_VALUE)
                .filter(hasNotAgreed)
                .limit(mostFar))
        .flatMap(peers -> peers)
        .filter(hasNotAgreed)
        .distinct()
        .toList();
  }

  private boolean isNear(Address peer) {
    return station.isOnLocalNetwork(peer) || (links.at(peer) instanceof Link link && !link.isFar());
  }

  /** If nothing shows that its link was broken, it was only idle. */
  private long arrivalOf(Link device, boolean wasLost) {
    long begunUs =
        Math.max(device.returnedUs(), subscribedUs.getOrDefault(device, station.nowUs()));
    return wasLost ? device.inTouchSinceUs() : Math.min(device.inTouchSinceUs(), begunUs);
  }

  /** Whether there is nothing to learn by asking there. */
  private boolean isHeard(Address peer, long awakeUs) {
    return links.at(peer) instanceof Link link
        && (link.isRevoked()
            || isCurrent(link, awakeUs)
            || (awakeUs == LONG_AGO && sharesView.test(link.name())));
  }

  private boolean hasAgreed(Link link, long awakeUs) {
    return links.queries.hasAgreed(link, awakeUs) && !exchange.awaits(link);
  }

  private boolean isCurrent(Link link, long awakeUs) {
    return link.isLively()
        && hasAnsweredSince(link, awakeUs)
        && (!link.isSilent()
            || link.hasAnswered(station.nowUs() - Promised.FADE_US - link.longRttUs()))
        && subscribedUs.containsKey(link)
        && !exchange.awaits(link);
  }

  /**
   * Whether its local networks may hold nodes that it has never met, and that no peer speaks for.
   */
  private boolean isNewHere(Link device, long awakeUs) {
    return !station.effects.localNetworks().isEmpty()
        && links.all().stream()
            .noneMatch(link ->
                link != device
                    && isCurrent(link, awakeUs)
                    && (link.inTouchSinceUs() + LAG_US <= informedUs
                        || isStale(link.inTouchSinceUs())));
  }

  /** A link that is merely idle is no sign of that. */
  private boolean mayHaveBeenAway(Link device, List<Address> unheard) {
    return hasJustReturned(device)
        || unheard.stream()
            .anyMatch(peer ->
                !(links.at(peer) instanceof Link link)
                    || link.isSilent()
                    || hasJustReturned(link)
                    || isAnswering(link));
  }

  private boolean hasJustReturned(Link link) {
    return station.nowUs() - link.returnedUs() < Promised.HEAL_US;
  }

  /** Whether it has just come into touch, and its revocations have yet to follow. */
  private boolean isAnswering(Link link) {
    boolean isTrusted = !link.isBystander() || links.relays().contains(link);
    return link.isLively()
        && (exchange.awaits(link) || !subscribedUs.containsKey(link))
        && station.nowUs() - link.inTouchSinceUs() < (isTrusted ? FRESH_US : Briefing.DIGEST_US);
  }

  private boolean isAnswerComing(Link device) {
    return delayedUs.keySet().stream().anyMatch(this::isStillDialled)
        || links.all().stream()
            .filter(link -> askedUs.containsKey(link) || exchange.awaits(link))
            .anyMatch(link -> link != device && isAnswering(link));
  }

  /**
   * Whether whoever was at that address is silent. It may only have moved, or be the device itself.
   * A device that turns up just as a view loses that peer is due in the split's key, which cannot
   * wait, and until then the peer's news came by the tree.
   */
  private boolean mayBeStalled(Address peer, Link device, long arrivedUs, boolean slept) {
    String name = links.at(peer) instanceof Link link ? link.name() : nameAt.apply(peer);
    return isStillDialled(peer)
        && (name == null
            || !(name.equals(device.name())
                || (!slept && sharesView.test(name))
                || partedUs.getOrDefault(name, LONG_AGO) + LAG_US >= arrivedUs));
  }

  private boolean isStillDialled(Address peer) {
    return (given.get().contains(peer) || remembered.get().contains(peer))
        && !links.isInVain(peer)
        && !(links.at(peer) instanceof Link link
            && (link.isLively() || link.isRevoked() || hasAgreed(link, wokeUs)));
  }

  private void beginRound(List<Address> unheard) {
    long nowUs = station.nowUs();
    roundUs = nowUs;
    rounds.removeIf(round -> isStale(round.askedUs));
    if (station.isBriefed()) {
      // A joiner cannot look for its group meanwhile, so it must not give up on that.
      station.briefedUs = nowUs;
    }
    rounds.add(questions.beginRound(unheard));
    askedInRound.clear();
    askedInRound.addAll(unheard);
  }

  private void askForDigest(Link link) {
    if (!(link.isLively() && subscribedUs.containsKey(link))
        && askedUs.putIfAbsent(link, station.nowUs()) == null) {
      new AskDigest().sendTo(link);
    }
  }
}
