package harrow.cli.talk;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** How many must hold each of {@code pub}'s messages, and the wait for them to be there. */
final class Quorum {
  /** Members that can reach each other are promised one view within this time. */
  static final Duration SEARCH = Duration.ofSeconds(10);

  private final int size;
  private boolean present;

  /** For how long it has waited since enough were last there. */
  private long waitedNs;

  /** The size counts the sender. */
  Quorum(int size) {
    this.size = size;
  }

  synchronized void on(Event.View view) {
    present = suffice(view.members());
    if (present) {
      waitedNs = 0;
      notifyAll();
    }
  }

  /**
   * Waits until enough are there, and returns how long that took. The limit is for each spell
   * without them, so that a stream is held up once and not at every line.
   */
  synchronized Duration await(Duration limit) throws InterruptedException {
    long tookNs = 0;
    while (!present && waitedNs < limit.toNanos()) {
      long beganNs = System.nanoTime();
      TimeUnit.NANOSECONDS.timedWait(this, limit.toNanos() - waitedNs);
      long sleptNs = System.nanoTime() - beganNs;
      tookNs += sleptNs;
      waitedNs += present ? 0 : sleptNs;
    }
    return Duration.ofNanos(tookNs);
  }

  synchronized boolean holds(Outcome.Confirmed sent) {
    return suffice(sent.reached());
  }

  private boolean suffice(List<Member> members) {
    return members.size() >= size;
  }
}
