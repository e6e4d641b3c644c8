package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes the node back into a group, as a visitor, while a kept message of its own is on no other
 * disk (H5).
 */
final class Carrier implements Outlet {
  /**
   * The outcomes that come with a leave reach the store within this, and usually show that it is
   * needless.
   */
  private static final long DELAY_US = SECOND;

  private final StoreDesk desk;
  private final String group;
  private @Nullable Session session;
  private long dueUs = NEVER;
  private boolean wasPutOut;

  Carrier(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  /** Returns when to look again. */
  long advance(long nowUs, boolean isSoleHolder, boolean isMember) {
    if (session != null && (!isSoleHolder || wasPutOut)) {
      desk.disconnect(session);
      session = null;
    }
    dueUs =
        isSoleHolder && !isMember && session == null && !desk.isStopping()
            ? Math.min(dueUs, nowUs + DELAY_US)
            : NEVER;
    if (nowUs >= dueUs) {
      dueUs = NEVER;
      wasPutOut = false;
      session = desk.switchboard.connect(this);
      desk.ask(session, new Request.Join(group, Optional.empty(), true));
    }
    return dueUs;
  }

  boolean isIdle() {
    return session == null && dueUs == NEVER;
  }

  @Override
  public void tell(Notice notice) {
    if (notice instanceof Notice.Left) {
      wasPutOut = true;
      desk.wake();
    }
  }

  @Override
  public long backlogBytes() {
    return 0;
  }
}
