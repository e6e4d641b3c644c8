package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.Replicas;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Notices a store whose thread has stopped answering, whether or not a client is waiting for it.
 */
final class WatchedStore implements Store {
  /**
   * It is looked at this often while it has work. Time for which the whole node stood still counts
   * as one look.
   */
  private static final long LOOK_US = SECOND;

  private static final int LOOKS_TO_HANG = 6;

  private final Store store;
  private int openJobs;
  private int silentLooks;
  private long lookUs = NEVER;
  private long lastUs;
  private long runningUs;
  private long heardUs;
  private long commits;

  WatchedStore(Store store) {
    this.store = store;
  }

  @Override
  public long wallUs() {
    return store.wallUs();
  }

  @Override
  public boolean isSlow() {
    return store.isSlow();
  }

  @Override
  public boolean mayHoldRecords() {
    return store.mayHoldRecords();
  }

  @Override
  public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    return store.write(work, counted(done));
  }

  @Override
  public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    store.read(work, counted(done));
  }

  private <T> Consumer<Answer<T>> counted(Consumer<Answer<T>> done) {
    heardUs = openJobs++ == 0 ? runningUs : heardUs;
    return answer -> {
      openJobs--;
      onProgress();
      done.accept(answer);
    };
  }

  private void onProgress() {
    heardUs = runningUs;
    silentLooks = 0;
    lookUs = NEVER;
  }

  @Override
  public boolean isChecking() {
    return store.isChecking();
  }

  @Override
  public void hold(String group) {
    store.hold(group);
  }

  @Override
  public void releaseAllBut(Set<String> groups) {
    store.releaseAllBut(groups);
  }

  @Override
  public void poll(Replicas.Outputs outputs) {
    store.poll(outputs);
  }

  /** A clock that leaves out the time for which the whole node stood still. */
  long runningUs() {
    return runningUs;
  }

  /** For how long, on that clock, it has had work and shown no progress. */
  long silentUs() {
    return openJobs == 0 ? 0 : runningUs - heardUs;
  }

  /** While the store has work, a look is never missed by a node that runs. */
  boolean hasStoodStill(long nowUs) {
    return nowUs - lastUs >= 2 * LOOK_US;
  }

  void look(long nowUs) {
    runningUs += hasStoodStill(nowUs) ? 0 : nowUs - lastUs;
    lastUs = nowUs;
    if (store.commits() != commits) {
      // On a slow disk a job can wait behind several commits of the store's own.
      commits = store.commits();
      onProgress();
    }
    if (openJobs > 0 && (lookUs == NEVER || nowUs >= lookUs)) {
      silentLooks += hangs() ? 0 : 1;
      lookUs = nowUs + LOOK_US;
    }
  }

  long dueUs(long nowUs) {
    return openJobs > 0 && silentLooks == 0 ? nowUs + LOOK_US : lookUs;
  }

  boolean hangs() {
    return silentLooks > LOOKS_TO_HANG;
  }
}
