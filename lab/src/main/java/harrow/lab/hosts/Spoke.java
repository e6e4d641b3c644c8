package harrow.lab.hosts;

import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One machine's connection to one {@link Hub}. Telling it something never blocks. */
final class Spoke {
  /** Called on the spoke's own threads. */
  interface Listener {
    void heard(int hub, Note note);

    void broke(int hub, String how);
  }

  private static final long PING_EVERY_US = 10_000_000;
  private static final long REDIAL_US = 1_000_000;

  private final Hosts hosts;
  private final int self;
  private final int hub;
  private final Listener listener;

  // It holds a handful of notes in a whole run.
  private final BlockingQueue<Note> outgoing = new LinkedBlockingQueue<>();

  private long quickestUs = Long.MAX_VALUE;
  private volatile long clockAheadUs;

  Spoke(Hosts hosts, int self, int hub, Listener listener) {
    this.hosts = hosts;
    this.self = self;
    this.hub = hub;
    this.listener = listener;
  }

  void connect(String run, long zeroUs) {
    Threads.start(
        "spoke",
        () -> {
          // In turn, over the first half of the lead, so that the hub can start its nodes too.
          RunClock.sleepUntil(zeroUs / 2 * self / hosts.count());
          try (Channel channel = dial(zeroUs)) {
            channel.send(new Note.Hello(run));
            Threads.start("spoke-out", () -> write(channel));
            read(channel);
          } catch (IOException e) {
            listener.broke(hub, "machine " + hub + " is not there, or has refused this one: " + e);
          }
        });
  }

  void tell(Note note) {
    outgoing.add(note);
  }

  /** By the quickest exchange so far, so it is right to within half of that round trip. */
  long clockAheadUs() {
    return clockAheadUs;
  }

  private Channel dial(long untilUs) throws IOException {
    while (true) {
      try {
        return Channel.open(hosts, self, hub);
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
      listener.broke(hub, "the connection to machine " + hub + " broke: " + e);
    }
  }

  private void read(Channel channel) throws IOException {
    while (true) {
      Note note = channel.receive();
      switch (note) {
        case Note.Ping ping -> tell(new Note.Pong(ping.sentUs(), RunClock.nowUs()));
        case Note.Pong pong -> compareClocks(pong);
        default -> listener.heard(hub, note);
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
}
