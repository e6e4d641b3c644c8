package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.NodeFrame.Nearness;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Agrees with each peer whether the two share a local network that is too slow to be known by its
 * round trip alone, as busy Wi-Fi is (D12). {@link Vicinity} says what this end has to go by. A
 * link is near while both ends say so.
 *
 * <p>A wrong guess sends a copy for each member through an uplink that nothing guards. So a node
 * votes only as far as a path has passed its {@link WidthTests}. If such a link proves to be a
 * bottleneck all the same, the whole site gives up its guesses for a time.
 */
final class Proximity {
  private static final long GAP_US = Promised.FADE_US;

  /** A new link should be judged before the roll call that it leads to. */
  private static final long EAGER_GAP_US = 50 * MS;

  /** A review takes a few microseconds for each link, and so a thousandth of a core at most. */
  private static final long GAP_PER_LINK_US = 4 * MS;

  /** As long as an uplink's limit is remembered (L11). It doubles with each wrong guess. */
  private static final long FIRST_HOLD_DOWN_US = 120 * SECOND;

  private static final int MAX_DOUBLINGS = 6;

  /** What this node and one run of a peer have last said. A peer that has said nothing is far. */
  private static final class Votes {
    final long run;
    boolean mine;
    boolean theirs;
    boolean told = true;

    Votes(long run) {
      this.run = run;
    }
  }

  private final Station station;
  private final Links links;
  private final SiteFinder siteFinder;
  private final Map<Link, Votes> votes = new HashMap<>();
  private final WidthTests widths;
  private long reviewedUs = LONG_AGO;
  private long metUs = LONG_AGO;
  private long heldDownUntilUs = LONG_AGO;
  private int doublings;
  private boolean hasNewVotes;

  Proximity(Station station, Links links, SiteFinder siteFinder) {
    this.siteFinder = siteFinder;
    this.station = station;
    this.links = links;
    widths = new WidthTests(station.agenda, links.widthProbe);
  }

  void poll() {
    WidthTests.News news = widths.poll();
    if (news == WidthTests.News.NARROWED) {
      giveUpGuesses();
    } else if (news == WidthTests.News.NONE && !isReviewDue()) {
      return;
    }
    reviewedUs = station.nowUs();
    hasNewVotes = false;
    List<Link> known = links.all().stream().filter(Link::hasSession).toList();
    Vicinity vicinity = new Vicinity(station, known);
    List<Link> untested = new ArrayList<>();
    for (Link link : known) {
      if (!link.isDown()
          && !link.isSuspect()
          && !link.isLabelled()
          && link.distance().us() != NEVER) {
        review(link, vicinity, untested);
      }
    }
    untested.stream()
        .filter(link -> !link.isSilent())
        .min(Comparator.comparing(Link::isMetered).thenComparingLong(link -> link.distance().us()))
        .ifPresent(link -> widths.test(link, vicinity.wayOutBeside(link)));
  }

  /** Only a vote is worth a poll of its own. */
  private boolean isReviewDue() {
    long gapUs = station.nowUs() - metUs < Promised.SPLIT_US ? EAGER_GAP_US : GAP_US;
    return hasNewVotes
        ? station.agenda.due(reviewedUs + gapUs)
        : station.nowUs() - reviewedUs >= Math.max(gapUs, links.all().size() * GAP_PER_LINK_US);
  }

  private void review(Link link, Vicinity vicinity, List<Link> untested) {
    Votes said = votesOn(link);
    if (said.mine && said.theirs && link.distance().isFull(station.nowUs())) {
      if (vicinity.hasBothSigns(link)) {
        widths.retest(link, vicinity.wayOutBeside(link));
      } else {
        giveUpGuesses();
      }
    }
    boolean near =
        (said.mine || said.theirs || (link.isFar() && vicinity.suggests(link)))
            && vicinity.allows(link, said.mine)
            && station.nowUs() >= heldDownUntilUs;
    if (near && !said.mine && link.isFar() && !widths.hasPassed(link)) {
      untested.add(link);
      near = false;
    } else if (!near && vicinity.worthProbingFor(link) instanceof Link unsure) {
      unsure.probeAtLeisure();
    }
    if (near != said.mine || !said.told) {
      said.mine = near;
      said.told = true;
      new Nearness(near ? Nearness.Vote.NEAR : Nearness.Vote.FAR).sendTo(link);
    }
    boolean wasFar = link.isFar();
    link.setAgreedNear(said.mine && said.theirs);
    if (link.isFar() && !wasFar) {
      siteFinder.electAgainAt(station.nowUs() + 2 * GAP_US);
    }
  }

  void onVote(Link from, Nearness.Vote vote) {
    if (vote != Nearness.Vote.GUESSED_WRONG) {
      votesOn(from).theirs = vote == Nearness.Vote.NEAR;
      metUs = station.nowUs();
      hasNewVotes = true;
    } else if (from.speaksForSite()) {
      giveUpGuesses();
    }
  }

  private void giveUpGuesses() {
    if (station.nowUs() >= heldDownUntilUs) {
      heldDownUntilUs = station.nowUs() + (FIRST_HOLD_DOWN_US << doublings);
      widths.forget();
      doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
      links.nearbyBut(null).forEach(new Nearness(Nearness.Vote.GUESSED_WRONG)::sendTo);
    }
  }

  void onAnswer() {
    metUs = station.nowUs();
  }

  /** A vote may have been dropped with the stream. */
  void onReset(Link link) {
    if (votes.get(link) instanceof Votes said && (said.mine || said.theirs)) {
      said.told = false;
    }
  }

  /** The device may have lied that a guess was wrong. */
  void onRevocation() {
    heldDownUntilUs = LONG_AGO;
    doublings = 0;
  }

  private Votes votesOn(Link link) {
    return votes.compute(
        link, (_, said) -> said != null && said.run == link.run() ? said : new Votes(link.run()));
  }
}
