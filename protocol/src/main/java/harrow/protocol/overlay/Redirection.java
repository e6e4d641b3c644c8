package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Shape;
import org.jspecify.annotations.Nullable;

/**
 * The delegate to which an overloaded parent has sent this member (T13). It is a lease that
 * outlasts views. When it runs out the member goes back, and is sent away again if need be.
 */
final class Redirection {
  /** Leases last from this long to twice as long, so that children come back one at a time. */
  private static final long LEASE_US = 60 * SECOND;

  private @Nullable String delegate;
  private long untilUs;

  /** Returns whether that is another delegate than before. */
  boolean begin(long nowUs, Member to, Member me) {
    boolean news = !to.name().equals(delegate);
    delegate = to.name();
    untilUs = nowUs + LEASE_US + me.rank() % LEASE_US;
    return news;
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

  /** The ideal parent in that shape, or null at the root. */
  @Nullable Member parentIn(Shape shape) {
    return delegate == null ? shape.parent() : shape.parentOr(delegate);
  }
}
