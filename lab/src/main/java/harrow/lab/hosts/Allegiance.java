package harrow.lab.hosts;

import harrow.lab.linux.MachineException;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.real.Busiest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link Hub} a machine believes. It tells both all that it measures, and believes the chief
 * until the deputy says that the chief's machine is lost.
 */
final class Allegiance implements Spoke.Listener {
  /** If the chief's connection broke because it died, the deputy says so well within this. */
  private static final long SUCCESSION_US = 2_000_000;

  private static final long POLL_MS = 200;

  private final int self;
  private final Busiest busiest;
  private final List<Spoke> spokes;
  private final List<BitSet> lostByHub = List.of(new BitSet(), new BitSet());
  private final BitSet taken = new BitSet();
  private final BitSet broken = new BitSet();

  // It holds a handful of notes in a whole run.
  private final BlockingQueue<Note> endings = new LinkedBlockingQueue<>();

  private int leader = Hub.CHIEF;
  private @Nullable MachineException failure;

  Allegiance(Hosts hosts, int self, Busiest busiest) {
    this.self = self;
    this.busiest = busiest;
    spokes =
        IntStream.rangeClosed(Hub.CHIEF, Math.min(Hub.DEPUTY, hosts.count() - 1))
            .mapToObj(hub -> new Spoke(hosts, self, hub, this))
            .toList();
  }

  void connect(String run, long zeroUs) {
    spokes.forEach(spoke -> spoke.connect(run, zeroUs));
  }

  void tell(Note note) {
    spokes.forEach(spoke -> spoke.tell(note));
  }

  /** Only the hub that called a roll wants what came of it. */
  void answer(Note.Roll roll, Note.Judged judged) {
    spokes.get(Gathering.callerOf(roll)).tell(judged);
  }

  /** Ahead of the chief's, which every machine had met by time 0. */
  long clockAheadUs() {
    return spokes.get(Hub.CHIEF).clockAheadUs();
  }

  synchronized boolean leads() {
    return leader == self;
  }

  /** The machines that have been lost since the last call. Throws if this one cannot go on. */
  synchronized List<Integer> takeLost() {
    if (failure != null) {
      throw failure;
    }
    List<Integer> fresh = new ArrayList<>();
    lostByHub.get(leader).stream().filter(machine -> !taken.get(machine)).forEach(fresh::add);
    fresh.forEach(taken::set);
    return fresh;
  }

  /** Waits a moment for a {@link Note.Roll} or {@link Note.Over}. */
  @Nullable Note nextEnding() throws InterruptedException {
    Note note = endings.poll(POLL_MS, TimeUnit.MILLISECONDS);
    if (note == null && endings.isEmpty()) {
      var _ = takeLost();
    }
    return note;
  }

  boolean hasEnding() {
    return !endings.isEmpty();
  }

  @Override
  public synchronized void heard(int hub, Note note) {
    switch (note) {
      case Note.Ranking ranking -> busiest.ranked(ranking.question(), ranking.nodes());
      case Note.Lost(int machine) -> lose(hub, machine);
      case Note.Roll _ when hub == leader -> endings.add(note);
      // A chief that has finished and gone looks lost to its deputy.
      case Note.Over _ -> endings.add(note);
      default -> {}
    }
  }

  @Override
  public synchronized void broke(int hub, String how) {
    broken.set(hub);
    if (hub == leader) {
      long untilUs = RunClock.nowUs() + SUCCESSION_US;
      Threads.start(
          "succession",
          () -> {
            RunClock.sleepUntil(untilUs);
            failIfLeaderless(how);
          });
    }
  }

  private void lose(int hub, int machine) {
    lostByHub.get(hub).set(machine);
    if (hub == Hub.DEPUTY && machine == Hub.CHIEF && !lostByHub.get(Hub.CHIEF).get(Hub.DEPUTY)) {
      leader = Hub.DEPUTY;
    }
    if (lostByHub.get(leader).get(self)) {
      fail("this machine was silent for so long that it counts as lost");
    }
  }

  private synchronized void failIfLeaderless(String how) {
    if (broken.get(leader)) {
      fail(how);
    }
  }

  private void fail(String why) {
    failure = new MachineException(why);
    busiest.abandon(failure);
  }
}
