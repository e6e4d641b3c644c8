package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.Claims;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The node's own client in one group, which keeps it there while it has a will to send (X9). */
final class WillSender implements Outlet {
  private static final long REJOIN_US = SECOND;

  /** A restarted node that knows of no other device still waits as long as a heal may take. */
  private static final long AWAIT_COMPANY_US = 10 * SECOND;

  /**
   * After a will that was put alone, the node stays until others have had this long to fetch it.
   */
  private static final long LINGER_US = 60 * SECOND;

  final Queue<Notice.Outcome> outcomes = new ArrayDeque<>();

  private final StoreDesk desk;
  private final String group;
  private long aloneUntilUs;
  private long rejoinUs = NEVER;
  private long lingerUntilUs;
  private @Nullable Session session;
  private boolean hasCompany;
  private boolean barred;
  private boolean joined;

  WillSender(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  Session join() {
    if (session == null) {
      session = desk.switchboard.connect(this);
    }
    if (!joined) {
      joined = true;
      desk.ask(session, new Request.Join(group, Optional.empty(), true));
    }
    return session;
  }

  /** Whether its last join was refused. */
  boolean isBarred() {
    return barred;
  }

  boolean hasCompany() {
    return hasCompany;
  }

  void awaitCompany() {
    aloneUntilUs = desk.nowUs() + AWAIT_COMPANY_US;
  }

  boolean awaitsCompany() {
    return desk.nowUs() < aloneUntilUs;
  }

  /** A will has been put that the others must fetch. */
  void linger() {
    lingerUntilUs = NEVER;
  }

  /**
   * Joins or leaves, and returns when to be asked again.
   *
   * @param hasWills whether any is still to be fired
   * @param isSending whether any claim that has ended is still on the disk
   */
  long advance(long nowUs, boolean hasWills, boolean isSending) {
    if (lingerUntilUs == NEVER && hasCompany) {
      lingerUntilUs = nowUs + LINGER_US;
    } else if (lingerUntilUs != 0 && nowUs >= lingerUntilUs) {
      lingerUntilUs = 0;
      desk.jobs.tell(group, replica -> replica.claims().discard(Claims.UNHEARD));
    }
    if (nowUs >= rejoinUs) {
      rejoinUs = NEVER;
      joined = false;
    }
    if (hasWills || (lingerUntilUs == NEVER && session == null) || (barred && isSending)) {
      join();
    } else if (session != null && !isSending && nowUs >= lingerUntilUs) {
      desk.disconnect(session);
      session = null;
      joined = false;
      hasCompany = false;
      barred = false;
    }
    return Math.min(barred ? rejoinUs : NEVER, lingerUntilUs > nowUs ? lingerUntilUs : NEVER);
  }

  boolean isIdle() {
    return session == null;
  }

  @Override
  public void tell(Notice notice) {
    switch (notice) {
      case Notice.Outcome outcome -> outcomes.add(outcome);
      case Notice.View view -> {
        hasCompany = view.view().members().size() > 1;
        if (barred) {
          awaitCompany();
        }
        barred = false;
      }
      // A resignation puts every client out, so the wills that it fires need a new visit.
      case Notice.Left _ -> joined = false;
      // The node may yet get its grant back, or room for another group.
      case Notice.Rejected _ -> {
        barred = !desk.isStopping();
        rejoinUs = barred ? desk.nowUs() + REJOIN_US : NEVER;
      }
      default -> {
        return;
      }
    }
    desk.wake();
  }

  @Override
  public long backlogBytes() {
    return 0;
  }
}
