package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes the node back into a group, as a visitor, while a kept message of its own, or word of its
 * expiry, is on no other disk (H5).
 */
final class Carrier implements Outlet {
  /**
   * The outcomes that come with a leave reach the store within this, and usually show that it is
   * needless.
   */
  private static final long DELAY_US = SECOND;

  /** If it has learned of more devices, it stays this long to add those that are owed (H11). */
  private static final long LINGER_US = 10 * SECOND;

  private final StoreDesk desk;
  private final String group;
  private @Nullable Session session;
  private long dueUs = NEVER;
  private long endUs = NEVER;
  private Map<String, Integer> knew = Map.of();
  private boolean wasPutOut;

  /** Its session, until the membership that it was in is over. */
  private @Nullable Session visit;

  /** It is empty until its first view. */
  private String device = "";

  private boolean refusesValues;

  Carrier(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  /** Returns when to look again. */
  long advance(long nowUs, boolean hasCargo, boolean isMember) {
    endUs = hasCargo || session == null ? NEVER : Math.min(endUs, nowUs + LINGER_US);
    if (session != null && (wasPutOut || nowUs >= endUs || (!hasCargo && !mayHaveLeftOut()))) {
      endUs = NEVER;
      desk.disconnect(session);
      session = null;
    }
    dueUs =
        hasCargo && !isMember && session == null && !desk.isStopping()
            ? Math.min(dueUs, nowUs + DELAY_US)
            : NEVER;
    if (nowUs >= dueUs) {
      dueUs = NEVER;
      wasPutOut = false;
      session = desk.switchboard.connect(this);
      desk.ask(session, new Request.Join(group, Optional.empty(), true));
      knew = desk.belonging(group).generations();
    }
    visit = session != null || !isMember ? session : visit;
    boolean isOnlyHandingOver =
        visit != null
            && !desk.switchboard.isWantedBesides(visit, group)
            && (device.isEmpty() || desk.belonging(group).left().contains(device));
    if (isOnlyHandingOver != refusesValues) {
      refusesValues = isOnlyHandingOver;
      desk.jobs.tell(group, replica -> replica.refuseValues(isOnlyHandingOver));
    }
    return Math.min(dueUs, endUs);
  }

  private boolean mayHaveLeftOut() {
    return !desk.absence(group).complete()
        || !knew.entrySet().containsAll(desk.belonging(group).generations().entrySet());
  }

  boolean isIdle() {
    return visit == null && dueUs == NEVER;
  }

  @Override
  public void tell(Notice notice) {
    if (notice instanceof Notice.View told) {
      device = GroupKept.nameOf(told.view().me());
      desk.wake();
    } else if (notice instanceof Notice.Left) {
      wasPutOut = true;
      desk.wake();
    }
  }

  @Override
  public long backlogBytes() {
    return 0;
  }
}
