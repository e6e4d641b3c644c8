package harrow.protocol.revocation;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.AskDigest;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Vetting;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks the peers that a node has lost touch with for their revocations, before it takes a device
 * into a group (R7). A device that turns up may be only the first of many to come into range, and
 * the others may know that it is revoked.
 */
public final class Vetter implements Service, Vetting {
  /** A question counts if it left this long after the device turned up, which outlasts a fade. */
  private static final long LAG_US = 2 * Promised.FADE_US;

  /** Devices that turn up this close together share their last question. */
  private static final long SHARED_US = Promised.FADE_US / 2;

  /** A revocation has this long to take effect, so an answer is good for as long. */
  private static final long FRESH_US = Promised.SPLIT_US;

  /** For a handshake and a digest on a local network. */
  private static final long LOCAL_US = Promised.FADE_US / 2;

  /** All of a site's nodes may be asking at once, and these dials share its uplink. */
  private static final int MOST_FAR_REMEMBERED = 3;

  private final Station station;
  private final Links links;
  private final RevocationExchange exchange;
  private final Supplier<List<Address>> given;
  private final Supplier<List<Address>> remembered;
  private final Predicate<String> sharesView;
  private final Runnable knock;

  /** When each stream began with a digest. It brings any news for as long as it lasts (R1). */
  private final Map<Link, Long> subscribedUs = new HashMap<>();

  private final Map<Link, Long> askedUs = new HashMap<>();

  /** The addresses that have answered a dial, but not yet with a whole handshake, and when. */
  private final Map<Address, Long> delayedUs = new HashMap<>();

  /** For those of them that may still need a dial, when the round began that probed them. */
  private final Map<Address, Long> probedUs = new LinkedHashMap<>();

  /** A merge deals with a device several times, and on a slow path those are seconds apart. */
  private final Map<Link, Long> clearedUs = new HashMap<>();

  /** When each device was last in a view with this node. */
  private final Map<Link, Long> listedUs = new HashMap<>();

  /** Those that have yet to be counted, oldest first, and when the latest left. */
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();

  private long roundUs = LONG_AGO;
  private final Set<Address> askedInRound = new HashSet<>();

  /** The node has what every peer knew that could be reached at that time. */
  private long informedUs = LONG_AGO;

  private long polledUs;
  private long wokeUs = LONG_AGO;

  /**
   * @param sharesView whether an open view lists that device, whose news then comes by the tree
   * @param knock asks the nodes of the local networks to dial this one (D9)
   */
  public Vetter(
      Station station,
      Links links,
      RevocationExchange exchange,
      Supplier<List<Address>> given,
      Supplier<List<Address>> remembered,
      Predicate<String> sharesView,
      Runnable knock) {
    this.sharesView = sharesView;
    this.station = station;
    this.links = links;
    this.exchange = exchange;
    this.given = given;
    this.remembered = remembered;
    this.knock = knock;
    polledUs = station.nowUs();
  }

  @Override
  public void poll() {
    noticeWaking();
    clearedUs.values().removeIf(atUs -> station.nowUs() - atUs >= Promised.HEAL_US);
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
    wokeUs = nowUs - polledUs > FRESH_US ? station.nowUs() : wokeUs;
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
    if (delayedUs.putIfAbsent(peer, station.nowUs()) == null && !isStale(roundUs)) {
      probedUs.put(peer, roundUs);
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
  public void onViewEnded(Predicate<Link> wasListed) {
    listedUs.keySet().removeIf(link -> !link.isLively());
    if (!hasSlept()) {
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
  public boolean clears(Link device, long sinceUs, boolean wasLost) {
    boolean slept = hasSlept();
    if (!slept && hasStayed(device)) {
      return true;
    }
    long awakeUs = slept ? wokeUs : LONG_AGO;
    List<Address> unheard = unheardBut(device, awakeUs);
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
    long countsFromUs =
        Math.min(Math.max(arrivalOf(device, wasLost), awakeUs), sinceUs + FRESH_US) + LAG_US;
    if (!isAnswerComing(device, sinceUs)) {
      for (Round round : rounds) {
        informedUs = round.isOverdue(station.agenda) ? round.askedUs : informedUs;
      }
      rounds.removeIf(round -> round.askedUs <= informedUs);
      if (informedUs >= countsFromUs && !isStale(informedUs)) {
        clearedUs.put(device, station.nowUs());
        return true;
      }
    }
    long nextUs = roundUs + LAG_US;
    if (station.agenda.due(
        roundUs < countsFromUs ? Math.clamp(countsFromUs, roundUs + SHARED_US, nextUs) : nextUs)) {
      beginRound(unheard);
    }
    // A far peer that has answered makes room for the next, which need not wait for another round.
    for (Address peer : unheard) {
      if (isWorthAskingEarly(peer) && askedInRound.add(peer)) {
        ask(peer);
      }
    }
    // Only the first round that counts for a device costs repeats.
    rounds.stream()
        .filter(round -> round.askedUs >= countsFromUs)
        .findFirst()
        .filter(round -> round.takeRepeat(station.agenda))
        .ifPresent(_ -> repeat(unheard));
    return false;
  }

  /** Any answer to these makes the device wait for the rest of the exchange. */
  private void repeat(List<Address> unheard) {
    knock.run();
    for (Address peer : unheard) {
      Link link = links.at(peer);
      if (link != null && link.hasSession() && delayedUs.containsKey(peer)) {
        link.probe();
      } else if (link == null || !link.isLively() || link.isSilent()) {
        links.hail(peer);
      }
    }
  }

  /** The peers that are worth asking. */
  private List<Address> unheardBut(Link device, long awakeUs) {
    Predicate<Address> isUnheard =
        peer -> !station.isAt(peer) && links.at(peer) != device && !isHeard(peer, awakeUs);
    Map<Boolean, List<Address>> byNearness =
        remembered.get().stream()
            .filter(isUnheard)
            .collect(Collectors.partitioningBy(this::isNear));
    return Stream.of(
            given.get().stream().filter(isUnheard),
            byNearness.getOrDefault(true, List.of()).stream(),
            byNearness.getOrDefault(false, List.of()).stream().limit(MOST_FAR_REMEMBERED))
        .flatMap(peers -> peers)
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

  /** However peers take turns, they keep the device waiting for half of a heal at most. */
  private boolean isAnswerComing(Link device, long sinceUs) {
    return !isStale(sinceUs)
        && (delayedUs.keySet().stream().anyMatch(this::isStillDialled)
            || links.all().stream()
                .filter(link -> askedUs.containsKey(link) || exchange.awaits(link))
                .anyMatch(link -> link != device && isAnswering(link)));
  }

  private boolean isStillDialled(Address peer) {
    return (given.get().contains(peer) || remembered.get().contains(peer))
        && !links.isInVain(peer)
        && !(links.at(peer) instanceof Link link && (link.isLively() || link.isRevoked()));
  }

  private void beginRound(List<Address> unheard) {
    long nowUs = station.nowUs();
    long knockUs = station.effects.localNetworks().isEmpty() ? 0 : LOCAL_US;
    roundUs = nowUs;
    rounds.removeIf(round -> isStale(round.askedUs));
    rounds.add(
        new Round(
            nowUs,
            unheard.stream().mapToLong(this::patienceUs).reduce(knockUs, Math::max),
            unheard.stream().mapToLong(this::roundTripUs).reduce(knockUs / 2, Math::max)));
    if (station.isBriefed()) {
      // A joiner cannot look for its group meanwhile, so it must not give up on that.
      station.briefedUs = nowUs;
    }
    knock.run();
    askedInRound.clear();
    askedInRound.addAll(unheard);
    unheard.forEach(this::ask);
  }

  /** A probe and a digest take two round trips, so on a slow path a round is no longer. */
  private boolean isWorthAskingEarly(Address peer) {
    return 2 * roundTripUs(peer) < LAG_US && !links.budget().isNarrow();
  }

  private void ask(Address peer) {
    if (given.get().contains(peer)) {
      links.guess(peer);
      if (mayNeedTcp(peer)) {
        links.dialOverTcp(peer);
      }
    } else if (links.at(peer) instanceof Link link) {
      link.probeAtLeisure();
    } else if (station.isOnLocalNetwork(peer) || links.budget().hasSpare()) {
      links.guess(peer);
    }
  }

  /** Its silence shows nothing if it is a relay, and UDP is blocked (W8). */
  private boolean mayNeedTcp(Address peer) {
    return station.effects.hasTcp()
        && given.get().contains(peer)
        && peer.isPublic()
        && !station.isOnLocalNetwork(peer)
        && (!(links.at(peer) instanceof Link link)
            || (links.relays().contains(link) && link.isSilent()));
  }

  private long patienceUs(Address peer) {
    if (mayNeedTcp(peer)) {
      // The connection takes a round trip of its own.
      return 2 * Promised.LONGEST_RTT_US + LOCAL_US;
    }
    if (links.at(peer) instanceof Link link && link.isMeasured()) {
      return Math.min(2 * link.longRttUs(), Promised.LONGEST_RTT_US);
    }
    return station.isOnLocalNetwork(peer) ? LOCAL_US : Promised.LONGEST_RTT_US;
  }

  private long roundTripUs(Address peer) {
    if (links.at(peer) instanceof Link link && link.isMeasured()) {
      return Math.min(link.longRttUs(), Promised.LONGEST_RTT_US);
    }
    return station.isOnLocalNetwork(peer) ? LOCAL_US / 2 : Promised.LONGEST_RTT_US;
  }

  private void askForDigest(Link link) {
    if (!(link.isLively() && subscribedUs.containsKey(link))
        && askedUs.putIfAbsent(link, station.nowUs()) == null) {
      new AskDigest().sendTo(link);
    }
  }
}
