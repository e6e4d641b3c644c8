package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.Replicas;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes up the groups and claims that an earlier run has left, as soon as the disk allows. */
final class Inheritance {
  private static final long RETRY_US = 2 * SECOND;

  private final StoreDesk desk;
  private long retryUs = NEVER;
  private boolean pending;
  private @Nullable String failure;

  Inheritance(StoreDesk desk) {
    this.desk = desk;
  }

  /** Whether the disk may have groups that this run does not know of yet. */
  boolean isPending() {
    return pending;
  }

  /** Why the disk cannot even say which groups it has, or null. */
  @Nullable String failure() {
    return failure;
  }

  void read() {
    pending = true;
    retryUs = NEVER;
    // As a write, it keeps its place among this run's claims.
    desk.store.write(
        Replicas::claimsByGroup,
        answer -> {
          pending = answer.reason() != null;
          failure = answer.reason();
          if (pending) {
            desk.engageAll();
          }
          answer.match(
              found -> found.forEach(this::resume), _ -> retryUs = desk.nowUs() + RETRY_US);
          desk.wake();
        });
  }

  private void resume(String group, List<Long> claims) {
    desk.outputs.changed(group);
    desk.open(group);
    if (!claims.isEmpty()) {
      desk.engage(group).wills.inherit(claims);
    }
  }

  /** Returns when to be called next. */
  long advance(long nowUs) {
    if (nowUs >= retryUs) {
      read();
    }
    return retryUs;
  }
}
