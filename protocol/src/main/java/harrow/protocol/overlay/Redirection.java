package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Promised;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The delegate to which an overloaded parent has sent this member (T13). It is a lease that
 * outlasts views. When it runs out the member goes back, and is sent away again if need be.
 */
final class Redirection {
  /** Leases last from this long to twice as long, so that children come back one at a time. */
  static final long LEASE_US = 60 * SECOND;

  /** A parent has this long to relieve itself. */
  private static final long STARVED_US = 2 * SECOND;

  /** Any parent of a busy group shows the level below this now and then. */
  private static final int STARVED_LEVEL = 2;

  /** At so many messages a second, a child that came back would stall its group for seconds. */
  private static final int SURGE_PER_SECOND = 400;

  private @Nullable String delegate;
  private long countedUs;
  private long counted;
  private long untilUs;
  private long starvedUs = LONG_AGO;
  private long easyUs;
  private int tries;

  /** Returns whether that is another delegate than before. */
  boolean begin(long nowUs, Member to, Member me) {
    boolean news = !to.name().equals(delegate);
    delegate = to.name();
    untilUs = nowUs + LEASE_US + me.rank() % LEASE_US;
    return news;
  }

  /** The open view has carried so many messages. The lease does not run during a surge. */
  void onCarried(long nowUs, long messages) {
    long elapsedUs = nowUs - countedUs;
    if (elapsedUs >= SECOND) {
      untilUs += messages - counted >= SURGE_PER_SECOND * elapsedUs / SECOND ? elapsedUs : 0;
      countedUs = nowUs;
      counted = messages;
    }
  }

  /** Returns whether the lease has just run out. */
  boolean expire(long nowUs) {
    boolean over = delegate != null && nowUs >= untilUs;
    delegate = over ? null : delegate;
    return over;
  }

  boolean leadsTo(Member member) {
    return member.name().equals(delegate);
  }

  /** A new view begins, whose own work may starve a parent for a moment. */
  void onView(long nowUs) {
    easyUs = nowUs;
  }

  /**
   * Another member of the site to hang from, if the parent has been starved for long. A parent can
   * only hand children to each other, and so is left with one. A head has to be.
   */
  @Nullable Member refugeFrom(long nowUs, Tree.Edge parent, Shape shape) {
    List<Long> path = parent.place.path();
    boolean dispensable =
        path.size() > 1 && Rank.sameSite(path.get(path.size() - 2), shape.me().rank());
    if (dispensable && parent.link.peerLevel().starvation() >= STARVED_LEVEL) {
      starvedUs = nowUs;
    } else if (nowUs - starvedUs > Promised.FADE_US) {
      easyUs = nowUs;
    }
    if (starvedUs < nowUs || nowUs - easyUs < STARVED_US) {
      return null;
    }
    easyUs = nowUs;
    List<Member> others =
        shape.betters().stream()
            .filter(better -> Rank.sameSite(better.rank(), shape.me().rank()))
            .filter(better -> !path.contains(better.rank()))
            .toList();
    return others.isEmpty()
        ? null
        : others.get(Math.floorMod(shape.me().rank() + tries++, others.size()));
  }

  /** The ideal parent in that shape, or null at the root. */
  @Nullable Member parentIn(Shape shape) {
    return delegate == null ? shape.parent() : shape.parentOr(delegate);
  }
}
