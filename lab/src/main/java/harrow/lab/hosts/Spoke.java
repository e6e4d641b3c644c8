package harrow.lab.hosts;

import harrow.lab.linux.MachineException;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.real.Busiest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One machine's connection to the {@link Hub}. Telling it something never blocks. */
final class Spoke {
  private static final long PING_EVERY_US = 10_000_000;
  private static final long REDIAL_US = 1_000_000;

  private final Hosts hosts;
  private final int self;
  private final Busiest busiest;

  // These three hold a handful of notes in a whole run.
  private final BlockingQueue<Note> outgoing = new LinkedBlockingQueue<>();
  private final BlockingQueue<Note> endings = new LinkedBlockingQueue<>();
  private final Queue<Integer> lost = new ConcurrentLinkedQueue<>();

  private volatile @Nullable MachineException failure;
  private long quickestUs = Long.MAX_VALUE;
  private volatile long clockAheadUs;

  Spoke(Hosts hosts, int self, String run, long zeroUs, Busiest busiest) {
    this.hosts = hosts;
    this.self = self;
    this.busiest = busiest;
    Threads.start(
        "spoke",
        () -> {
          // In turn, over the first half of the lead, so that machine 0 can start its nodes too.
          RunClock.sleepUntil(zeroUs / 2 * self / hosts.count());
          try (Channel channel = dial(zeroUs)) {
            channel.send(new Note.Hello(run));
            Threads.start("spoke-out", () -> write(channel));
            read(channel);
          } catch (IOException e) {
            fail("the run has no machine 0, or was refused by it: " + e);
          }
        });
  }

  void tell(Note note) {
    outgoing.add(note);
  }

  /** The machines that have been lost since the last call. Throws if this one cannot go on. */
  List<Integer> takeLost() {
    MachineException failed = failure;
    if (failed != null) {
      throw failed;
    }
    List<Integer> taken = new ArrayList<>();
    for (Integer machine = lost.poll(); machine != null; machine = lost.poll()) {
      taken.add(machine);
    }
    return taken;
  }

  /** Waits for a {@link Note.Roll} or {@link Note.Over}. */
  Note nextEnding() throws InterruptedException {
    Note note = null;
    while (note == null) {
      note = endings.poll(1, TimeUnit.SECONDS);
      if (note == null && endings.isEmpty()) {
        var _ = takeLost();
      }
    }
    return note;
  }

  /** By the quickest exchange so far, so it is right to within half of that round trip. */
  long clockAheadUs() {
    return clockAheadUs;
  }

  private Channel dial(long untilUs) throws IOException {
    while (true) {
      try {
        return Channel.open(hosts, self, 0);
      } catch (IOException e) {
        if (RunClock.nowUs() > untilUs) {
          throw e;
        }
        RunClock.sleepUntil(RunClock.nowUs() + REDIAL_US);
      }
    }
  }

  private void write(Channel channel) throws InterruptedException {
    try {
      while (true) {
        Note note = outgoing.poll(PING_EVERY_US, TimeUnit.MICROSECONDS);
        channel.send(note != null ? note : new Note.Ping(RunClock.nowUs()));
      }
    } catch (IOException e) {
      fail("the connection to machine 0 broke: " + e);
    }
  }

  private void read(Channel channel) throws IOException {
    while (true) {
      Note note = channel.receive();
      switch (note) {
        case Note.Ping ping -> tell(new Note.Pong(ping.sentUs(), RunClock.nowUs()));
        case Note.Pong pong -> compareClocks(pong);
        case Note.Ranking ranking -> busiest.ranked(ranking.question(), ranking.nodes());
        case Note.Lost(int machine) when machine == self ->
            fail("this machine was silent for so long that it counts as lost");
        case Note.Lost(int machine) -> lost.add(machine);
        case Note.Roll _, Note.Over _ -> endings.add(note);
        default -> {}
      }
    }
  }

  private void compareClocks(Note.Pong pong) {
    long roundTripUs = RunClock.nowUs() - pong.sentUs();
    if (roundTripUs < quickestUs) {
      quickestUs = roundTripUs;
      clockAheadUs = pong.sentUs() + roundTripUs / 2 - pong.answeredUs();
    }
  }

  private void fail(String why) {
    MachineException failed = new MachineException(why);
    failure = failed;
    busiest.abandon(failed);
  }
}
