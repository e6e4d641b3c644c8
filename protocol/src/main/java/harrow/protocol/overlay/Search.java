package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search for a parent: knocks on better members in growing waves, and sees who answers (T5).
 */
final class Search {
  private static final int FIRST_WAVE = 3;
  private static final int MAX_CANDIDATES = 64;
  private static final long WAVE_US = 70 * MS;

  /** Enough for every candidate to have been tried. */
  private static final int WAVES = 5;

  private static final long FRESH_US = 400 * MS;

  private final Agenda agenda;
  private final Links links;
  private final @Nullable Shape shape;
  private final Predicate<Member> isEligible;
  private final long startUs;
  private final long roundTripUs;
  private final long waveUs;
  private List<Member> candidates = new ArrayList<>();
  private @Nullable Member suggested;
  private boolean thorough;
  private long wavedUs = LONG_AGO;
  private int wave;

  Search(
      Agenda agenda, Links links, Tree tree, @Nullable Shape shape, Predicate<Member> isEligible) {
    this.agenda = agenda;
    this.links = links;
    this.shape = shape;
    this.isEligible = isEligible;
    startUs = agenda.nowUs();
    roundTripUs = tree.roundTripUs();
    Link parent = tree.parentLink();
    waveUs = Math.max(WAVE_US, parent == null ? 0 : parent.paceUs());
    list(!links.isSiteWhole() || (shape != null && shape.isSmall()));
  }

  /** If the cut runs through our own site, one member of another cannot stand for the rest. */
  private void list(boolean all) {
    thorough = all;
    if (shape != null) {
      candidates = shape.betters(all ? MAX_CANDIDATES : 1, MAX_CANDIDATES);
    }
  }

  /** The best to have answered so far. The link that was chosen earlier needs no fresh answer. */
  @Nullable Member poll(@Nullable Link chosen) {
    if (!thorough && !links.isSiteWhole()) {
      list(true);
    }
    Member best = null;
    for (Member member : reached()) {
      if (hasAnswered(member, chosen) && (best == null || prefers(member, best))) {
        best = member;
      }
    }
    if (suggested != null
        && isEligible.test(suggested)
        && isUsable(links.to(suggested.contact()), chosen)
        && (best == null || prefers(suggested, best))) {
      best = suggested;
    }
    // On a long way, a level more in the tree costs far more than knocks on those still silent.
    if ((best == null || (isLongWay() && wave <= WAVES)) && agenda.due(wavedUs + waveUs)) {
      wavedUs = agenda.nowUs();
      knock(best);
      wave++;
    }
    return best;
  }

  private static boolean isUsable(Link link, @Nullable Link chosen) {
    return !link.isDoubted() && !link.isDown() && (link == chosen || link.isTwoWay());
  }

  void suggest(Member member) {
    if (suggested == null || member.rank() < suggested.rank()) {
      suggested = member;
    }
  }

  private boolean prefers(Member later, Member earlier) {
    return shape != null && shape.prefers(later, earlier);
  }

  private List<Member> reached() {
    long count = (long) FIRST_WAVE << Math.min(wave + (isLongWay() ? 2 : 0), WAVES);
    return candidates.subList(0, (int) Math.min(candidates.size(), count));
  }

  private void knock(@Nullable Member best) {
    int preferred = candidates.contains(best) ? candidates.indexOf(best) : candidates.size();
    List<Member> reached = reached();
    for (int i = 0; i < reached.size(); i++) {
      Member member = reached.get(i);
      if (isEligible.test(member) && (i < preferred || (best != null && prefers(member, best)))) {
        Link link = links.to(member.contact());
        if (wave == 1 && isLongWay() && (i < FIRST_WAVE || link.hasSession())) {
          link.insist();
        } else if (!isLongWay()
            || link.hasSession()
            || !link.wasKnockedSince(agenda.nowUs() - roundTripUs)) {
          link.knock();
        }
      }
    }
  }

  private boolean hasAnswered(Member member, @Nullable Link chosen) {
    Link link = links.to(member.contact());
    // An old answer says little once links have begun to fail, and a wrong choice costs a verdict.
    long sinceUs = link == chosen ? startUs : Math.max(startUs, agenda.nowUs() - FRESH_US);
    return link.answeredSince(sinceUs)
        && link.hasAnsweredKnock(startUs)
        && (link == chosen || link.isTwoWay())
        && !link.isDoubted()
        && isEligible.test(member);
  }

  private boolean isLongWay() {
    return roundTripUs >= Link.VERY_FAR_US;
  }

  /** Whether it has gone on long enough for silence to mean something. */
  boolean isWellUnderWay() {
    return candidates.isEmpty() || wave > 2;
  }

  /** Whether a better answer may yet come, and be worth a second move. */
  boolean mayImprove() {
    return isLongWay() && agenda.nowUs() < endUs();
  }

  /** Nobody need be waited for if all have left or been given up. */
  boolean isExhausted() {
    for (Member member : candidates) {
      if (isEligible.test(member) && !links.to(member.contact()).isDown()) {
        return agenda.due(endUs());
      }
    }
    return true;
  }

  private long endUs() {
    return startUs + WAVES * waveUs + (thorough ? roundTripUs * 3 / 2 : roundTripUs);
  }
}
