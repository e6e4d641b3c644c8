package harrow.lab.hosts;

import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.real.Busiest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Where measurements meet. There are two, so that either machine can be lost. Every machine keeps
 * one quiet connection to each, so that nothing has to speak to a new peer while the run is on.
 */
final class Hub {
  /** A note for the end of the run. */
  record Filed(int machine, Note note) {}

  static final int CHIEF = 0;
  static final int DEPUTY = 1;

  /** How long before its event a ranking is closed, so that it arrives in time. */
  private static final long RANKING_LEAD_US = 800_000;

  /** The deputy speaks up this long before it, if it has heard no ranking from the chief. */
  private static final long DEPUTY_LEAD_US = 300_000;

  /** More than can have gone down or left between the measuring and the event. */
  private static final int RANKING_LENGTH = 32;

  private static final long ANSWER_US = 4_000_000;

  /** Four of a spoke's pings. */
  private static final long UNHEARD_US = 40_000_000;

  private final Hosts hosts;
  private final int self;
  private final Busiest busiest;
  private final String run;
  private final long zeroUs;
  private final Consumer<String> progress;
  private final Map<Integer, Channel> channels = new ConcurrentHashMap<>();
  private final Map<Integer, Long> heardUs = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lostUs = new ConcurrentHashMap<>();
  private final Map<Integer, Map<Integer, Long>> tallies = new HashMap<>();

  // Each machine files one summary, and one judgement in each of a few rounds.
  private final BlockingQueue<Filed> filed = new LinkedBlockingQueue<>();

  private volatile boolean over;

  Hub(Hosts hosts, int self, Busiest busiest, String run, long zeroUs, Consumer<String> progress) {
    this.self = self;
    this.busiest = busiest;
    this.hosts = hosts;
    this.run = run;
    this.zeroUs = zeroUs;
    this.progress = progress;
  }

  /** Reads one machine's connection until it ends. */
  void serve(int machine, Note.Hello hello, Channel channel) {
    if (!hello.run().equals(run) || lostUs.containsKey(machine)) {
      progress.accept(hosts.name(machine) + " is late, or has another scenario, list or start");
      return;
    }
    channels.put(machine, channel);
    try {
      while (true) {
        Note note = channel.receive();
        heardUs.put(machine, RunClock.nowUs());
        switch (note) {
          case Note.Ping ping -> channel.send(new Note.Pong(ping.sentUs(), RunClock.nowUs()));
          case Note.Bytes bytes -> tally(bytes);
          case Note.Silent silent -> suspect(silent);
          case Note.Finished _, Note.Judged _ -> filed.add(new Filed(machine, note));
          default -> {}
        }
      }
    } catch (IOException e) {
      lose(machine, RunClock.nowUs(), e.toString());
    }
  }

  /** A machine that is lost stays lost: should it still hear this, it ends its nodes. */
  void lose(int machine, long sinceUs, String how) {
    if (!over && lostUs.putIfAbsent(machine, Math.max(zeroUs, sinceUs)) == null) {
      progress.accept(hosts.name(machine) + " is lost: " + how);
      announce(new Note.Lost(machine));
      channels.remove(machine);
    }
  }

  /** For the deputy, once the probes have ended: nobody else would miss the chief now. */
  void watchTheChief(long endUs) {
    long dueUs = Math.max(endUs, heardUs.getOrDefault(CHIEF, endUs)) + UNHEARD_US;
    if (RunClock.nowUs() < dueUs) {
      later(dueUs, () -> watchTheChief(endUs));
    } else {
      lose(CHIEF, endUs, "it has fallen silent");
    }
  }

  Map<Integer, Long> lostUs() {
    return new TreeMap<>(lostUs);
  }

  Optional<Filed> next(long waitUs) throws InterruptedException {
    return Optional.ofNullable(filed.poll(waitUs, TimeUnit.MICROSECONDS));
  }

  /** From now on a machine that goes has only finished. */
  void close() {
    over = true;
  }

  void announce(Note note) {
    send(List.copyOf(channels.keySet()), note);
  }

  private synchronized void tally(Note.Bytes bytes) {
    if (!tallies.containsKey(bytes.question())) {
      later(bytes.askedUs() - RANKING_LEAD_US, () -> rank(bytes.question(), bytes.askedUs()));
    }
    tallies.computeIfAbsent(bytes.question(), _ -> new HashMap<>()).putAll(bytes.byNode());
  }

  private void rank(int question, long askedUs) {
    Note.Ranking ranking = ranking(question);
    if (self == DEPUTY) {
      RunClock.sleepUntil(askedUs - DEPUTY_LEAD_US);
    }
    if (busiest.ranked(question, ranking.nodes())) {
      announce(ranking);
    }
  }

  private synchronized Note.Ranking ranking(int question) {
    List<Integer> ranked = Busiest.rank(tallies.getOrDefault(question, Map.of()));
    return new Note.Ranking(question, ranked.stream().limit(RANKING_LENGTH).toList());
  }

  /** One witness may itself be cut off or stalled, so the suspect is asked directly. */
  private void suspect(Note.Silent silent) {
    long askedUs = RunClock.nowUs();
    send(List.of(silent.machine()), new Note.Ping(askedUs));
    later(
        askedUs + ANSWER_US,
        () -> {
          if (heardUs.getOrDefault(silent.machine(), Long.MIN_VALUE) < askedUs) {
            lose(
                silent.machine(),
                silent.sinceUs(),
                "it answers neither probes nor machine " + self);
          }
        });
  }

  private void send(List<Integer> machines, Note note) {
    byte[] encoded;
    try {
      encoded = Channel.encode(note);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int machine : machines) {
      Channel channel = channels.get(machine);
      try {
        if (channel != null) {
          channel.send(encoded);
        }
      } catch (IOException broken) {
        // The thread that reads this connection learns the same, and acts on it.
      }
    }
  }

  private static void later(long atUs, Runnable action) {
    Thread.startVirtualThread(
        Threads.guarded(() -> {
          RunClock.sleepUntil(atUs);
          action.run();
        }));
  }
}
