package harrow.cli.talk;

import harrow.cli.front.Words;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * How many must hold each of {@code pub}'s messages, and the wait for them to be there. Others that
 * are only passing, as it is itself, do not count.
 */
final class Quorum {
  /** Members that can reach each other are promised one view within this time. */
  static final Duration SEARCH = Duration.ofSeconds(10);

  private final int size;
  private final Set<String> counted = new HashSet<>();
  private boolean present;
  private int inView;

  /** For how long it has waited since enough were last there. */
  private long waitedNs;

  /** The size counts the sender. */
  Quorum(int size) {
    this.size = size;
  }

  synchronized void on(Event.View view, List<String> passing) {
    counted.addAll(Words.names(view.members()));
    passing.forEach(counted::remove);
    counted.add(view.me().name());
    present = suffice(view.members());
    inView = view.members().size();
    if (present) {
      waitedNs = 0;
    }
    notifyAll();
  }

  synchronized void onLeft() {
    inView = 0;
    notifyAll();
  }

  /** Holds one message in the node's place, and returns what is left of its hold. */
  synchronized Duration holdBesideVisitors(Duration hold) throws InterruptedException {
    Duration left = hold;
    for (long beganNs = System.nanoTime(); isMadeUpByVisitors() && left.isPositive(); ) {
      TimeUnit.NANOSECONDS.timedWait(this, TimeUnit.NANOSECONDS.convert(left));
      left = hold.minusNanos(System.nanoTime() - beganNs);
    }
    return left;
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

  synchronized boolean isMadeUpByVisitors() {
    return !present && inView >= size;
  }

  synchronized boolean holds(Outcome.Confirmed sent) {
    return suffice(sent.reached());
  }

  private boolean suffice(List<Member> members) {
    return members.stream().map(Member::name).filter(counted::contains).limit(size).count() == size;
  }
}
