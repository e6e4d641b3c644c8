package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.TICK_US;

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

/**
 * Probes a list of members from the front, in waves that double, and tells who has answered. It is
 * an expanding-ring search: those nearby answer before the rest have cost anything.
 */
final class Sweep {
  /** Beyond this, the directory must bring the pieces together. */
  static final int MAX_TARGETS = 128;

  private static final int CHEAP_TARGETS = 24;
  private static final int FIRST_WAVE = 2;

  /** Time for an answer from the local network. */
  static final long WAVE_US = 3 * TICK_US;

  /** Each is asked again, in case a packet was lost, for as long as a fade can last. */
  private static final long RETRY_US = Promised.FADE_US / 2;

  private static final int TRIES = 4;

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

    boolean hasAnswered() {
      return link.hasAnswered(sinceUs) && !link.isSuspect();
    }
  }

  private final Agenda agenda;
  private final Links links;
  private final Map<Member, Target> tried = new LinkedHashMap<>();
  private final List<Target> targets = new ArrayList<>();
  private int reach;
  private long wavedUs = LONG_AGO;
  private boolean complete;

  Sweep(Agenda agenda, Links links) {
    this.agenda = agenda;
    this.links = links;
  }

  /**
   * How long a list may grow by taking more than one member of each site. Most cuts follow the
   * sites, so it is only as many as an uplink that has shown no limit is trusted with at once.
   */
  static int depth(Links links) {
    return links.isSiteBroken()
        ? MAX_TARGETS
        : links.budget().controller.isLimited() ? 0 : CHEAP_TARGETS;
  }

  /** The list may change from one poll to the next. */
  void poll(List<Member> wanted) {
    poll(wanted, _ -> {});
  }

  /** The same, with something more to do when a member is first tried. */
  void poll(List<Member> wanted, Consumer<Link> onFirstTry) {
    if (reach < wanted.size() && agenda.due(wavedUs + WAVE_US)) {
      wavedUs = agenda.nowUs();
      reach = Math.max(FIRST_WAVE, 2 * reach);
      agenda.wakeAt(wavedUs + WAVE_US);
    }
    complete = reach >= wanted.size();
    targets.clear();
    for (Member member : wanted.subList(0, Math.min(reach, wanted.size()))) {
      Target target = tried.get(member);
      if (target == null) {
        target = begin(member);
        onFirstTry.accept(target.link);
      }
      targets.add(target);
      if (!target.hasAnswered()
          && target.tries < TRIES
          && agenda.due(target.sinceUs + target.tries * RETRY_US)) {
        target.tries++;
        target.link.probe();
        agenda.soon();
      }
    }
  }

  /** A silent site is not waited for again for each of its members in turn. */
  private Target begin(Member member) {
    Target target = new Target(member, links.to(member.contact()), agenda.nowUs());
    if (!links.isSiteBroken() && target.link.isFar()) {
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
   * @param roundTripUs for paths that have never been measured
   */
  boolean isPending(long roundTripUs) {
    for (Target target : targets) {
      Target timed = target.timedBy.hasAnswered() ? target : target.timedBy;
      if (!target.hasAnswered() && !timed.link.isDown()) {
        long dueUs = timed.link.answerDueUs(timed.sinceUs, roundTripUs);
        if (!agenda.due(Math.min(dueUs, timed.sinceUs + Promised.DEEPEST_QUEUE_US))) {
          agenda.wakeAt(agenda.nowUs() + WAVE_US);
          return true;
        }
      }
    }
    return !complete;
  }
}
