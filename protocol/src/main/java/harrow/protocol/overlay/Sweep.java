package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.congestion.Budget;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Probes a list of members from the front, in waves that double, and tells who has answered. It is
 * an expanding-ring search: those nearby answer before the rest have cost anything, and the first
 * few beyond the uplink have a round trip to answer before the search widens.
 */
final class Sweep {
  /** Beyond this, the directory must bring the pieces together. */
  static final int MAX_TARGETS = 128;

  private static final int CHEAP_TARGETS = 24;

  /** One cut sets off a search in each of a node's groups. Between them they try about so many. */
  private static final int NODE_TARGETS = 4 * CHEAP_TARGETS;

  /** That leaves each at least a second try of the first few sites. */
  private static final int LEAST_TARGETS = 8;

  /** The bytes a second that it takes to dial so many, and to be dialled, within a fade or two. */
  private static final int WIDE_SEARCH_RATE = 30_000;

  private static final int FIRST_WAVE = 2;

  /** A narrow search crosses the uplink to so many: a root, its deputy, and another site's head. */
  static final int NARROW = 3;

  /** Time for an answer from the local network. */
  static final long WAVE_US = 3 * TICK_US;

  /** Each is asked again, in case a packet was lost, for as long as a fade can last. */
  private static final long RETRY_US = Promised.FADE_US / 2;

  private static final int TRIES = 4;
  private static final int THIN_TRIES = 2;

  /** One member that is being tried. */
  static final class Target {
    final Member member;
    final Link link;
    final long sinceUs;
    private int tries;

    /** It is waited for as long as this one is. */
    private Target timedBy = this;

    /** When the sweep's owner acted on its answer. */
    long foundUs = NEVER;

    private Target(Member member, Link link, long sinceUs) {
      this.member = member;
      this.link = link;
      this.sinceUs = sinceUs;
    }

    private boolean isUnsent() {
      return !hasAnswered() && link.answerDueUs(sinceUs, 0) == NEVER;
    }

    boolean hasAnswered() {
      return link.hasAnswered(sinceUs) && !link.isSuspect();
    }
  }

  private final Agenda agenda;
  private final Links links;
  private final String site;
  private final Map<Member, Target> tried = new LinkedHashMap<>();
  private final List<Target> targets = new ArrayList<>();
  private int reach;
  private long wavedUs = LONG_AGO;
  private long firstFarUs = NEVER;
  private boolean wide;
  private boolean complete;

  Sweep(Agenda agenda, Links links, String site) {
    this.site = site;
    this.agenda = agenda;
    this.links = links;
  }

  /**
   * How long a list may grow by taking more than one member of each site. Most cuts follow the
   * sites, so it is only as many as an ample uplink is trusted with at once, and a processor can
   * dial without stalling.
   */
  static int depth(Links links) {
    boolean sparing = isThin(links) || links.budget().controller.isLimited();
    int share =
        Math.clamp(NODE_TARGETS / Math.max(1, links.groupCount()), LEAST_TARGETS, CHEAP_TARGETS);
    return links.isSiteBroken() ? MAX_TARGETS : sparing ? 0 : share;
  }

  /** Whether this node's uplink could not bear a wide search by each of its groups at once. */
  static boolean isThin(Links links) {
    Budget budget = links.budget();
    return isThin(
        links,
        budget.controller.isLimited()
            ? budget.uplinkRate().bytesPerSecond()
            : budget.uplinkLimit());
  }

  /** The same, or that member's uplink could not. */
  static boolean isThin(Links links, Member other) {
    return isThin(links, other.uplink().rate()) || isThin(links);
  }

  private static boolean isThin(Links links, double bytesPerSecond) {
    return bytesPerSecond < (double) WIDE_SEARCH_RATE * links.groupCount();
  }

  /**
   * The list may change from one poll to the next.
   *
   * @param roundTripUs how long the first few far members need to answer
   */
  void poll(List<Member> wanted, long roundTripUs, Consumer<Link> onFirstTry) {
    if (reach < wanted.size() && agenda.due(wavedUs + WAVE_US)) {
      wavedUs = agenda.nowUs();
      reach = Math.max(FIRST_WAVE, 2 * reach);
      agenda.wakeAt(wavedUs + WAVE_US);
    }
    boolean thin = isThin(links);
    boolean broken = links.isSiteBroken();
    // Only a thin uplink is worth a round trip that would outlast the verdict.
    long narrowUs = thin || roundTripUs < Promised.FADE_US / 3 ? roundTripUs : 0;
    wide = wide || narrowUs == 0 || agenda.due(firstFarUs + narrowUs) || broken;
    targets.clear();
    int far = 0;
    int unsent = 0;
    for (Member member : wanted.subList(0, Math.min(reach, wanted.size()))) {
      Target target = tried.get(member);
      if (!member.contact().site().equals(site)) {
        firstFarUs = Math.min(firstFarUs, agenda.nowUs());
        if (++far > NARROW && !wide && target == null) {
          agenda.wakeAt(firstFarUs + narrowUs);
          continue;
        }
        if (thin && unsent >= NARROW && target == null) {
          // The first tries of the node's other searches would have to queue behind these.
          agenda.wakeAt(agenda.nowUs() + WAVE_US);
          continue;
        }
      }
      if (target == null) {
        target = begin(member, broken);
        onFirstTry.accept(target.link);
      }
      targets.add(target);
      if (!target.hasAnswered()
          && target.tries < (thin && target.link.isFar() ? THIN_TRIES : TRIES)
          && agenda.due(target.sinceUs + target.tries * RETRY_US)) {
        target.tries++;
        target.link.probe();
        agenda.soon();
      }
      unsent += target.link.isFar() && target.isUnsent() ? 1 : 0;
    }
    complete = targets.size() == wanted.size();
  }

  /** Their answers so far no longer count. */
  void tryAnew(Predicate<Target> stale) {
    tried.values().removeIf(stale);
  }

  /** Whether the first few far members are still being given their time to answer. */
  boolean isNarrow() {
    return !wide && (firstFarUs != NEVER || !complete);
  }

  /** A silent site is not waited for again for each of its members in turn. */
  private Target begin(Member member, boolean siteIsBroken) {
    Target target = new Target(member, links.to(member.contact()), agenda.nowUs());
    if (!siteIsBroken && target.link.isFar()) {
      List<Target> mates =
          tried.values().stream()
              .filter(other -> Rank.sameSite(other.member.rank(), member.rank()))
              .toList();
      if (mates.stream().noneMatch(mate -> mate.link.hasAnswered(mate.sinceUs))) {
        // The first may only have crashed, so it is the second that stands for the site.
        target.timedBy = mates.size() < 2 ? target : mates.get(1);
      }
    }
    tried.put(member, target);
    return target;
  }

  /** Those of the last poll that have been reached so far. */
  List<Target> targets() {
    return targets;
  }

  /**
   * Whether someone may yet answer.
   *
   * @param roundTripUs for paths that are not being measured
   */
  boolean isPending(long roundTripUs) {
    for (Target target : targets) {
      Target timed = target.timedBy.hasAnswered() ? target : target.timedBy;
      if (!target.hasAnswered() && !timed.link.wasJustGivenUp()) {
        // One lost packet must leave nobody out, so it is the second try that is waited for.
        long dueUs = timed.link.answerDueUs(timed.sinceUs, roundTripUs) + RETRY_US;
        // L20: a starved node answers only in its next cycle.
        dueUs += timed.link.peerLevel().isStarved() ? timed.link.peerLevel().cycleUs() : 0;
        if (!agenda.due(Math.min(dueUs, timed.sinceUs + Promised.DEEPEST_QUEUE_US))) {
          agenda.wakeAt(agenda.nowUs() + WAVE_US);
          return true;
        }
      }
    }
    return !complete;
  }
}
