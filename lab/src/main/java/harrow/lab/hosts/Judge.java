package harrow.lab.hosts;

import harrow.lab.check.Checker;
import harrow.lab.check.Findings;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.record.SeatRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * One machine's share of the checking, once the nodes have stopped: it posts its records of each
 * group to that group's judge, and judges its own groups with the same checker as any other run.
 */
final class Judge {
  /** A judge gives up on records when none at all has come for this long. */
  static final long PATIENCE_US = 90_000_000;

  private static final long POLL_US = 100_000;
  private static final long RETRY_US = 2_000_000;

  private record Parcel(int round, int machine) {}

  private final Hosts hosts;
  private final int self;
  private final Compactor compactor = new Compactor();
  private final Map<Parcel, List<SeatRecord>> received = new ConcurrentHashMap<>();
  private final Map<Integer, Long> clocksAheadUs = new ConcurrentHashMap<>();
  private volatile long lastReceivedUs;

  Judge(Hosts hosts, int self) {
    this.hosts = hosts;
    this.self = self;
  }

  void receive(int machine, Note.Seats note) {
    clocksAheadUs.put(machine, note.clockAheadUs());
    received.put(
        new Parcel(note.round(), machine), note.seats().stream().map(compactor::compact).toList());
    lastReceivedUs = RunClock.nowUs();
  }

  /**
   * Empty if this machine judges nothing in this round. It waits no longer once there is another.
   */
  Optional<Note.Judged> sit(Docket docket, long clockAheadUs, BooleanSupplier superseded) {
    docket.groupsByJudge().forEach((judge, groups) -> post(docket, clockAheadUs, judge, groups));
    return Optional.ofNullable(docket.groupsByJudge().get(self))
        .map(groups -> judge(docket, groups, await(docket, groups, superseded)));
  }

  private void post(Docket docket, long clockAheadUs, int judge, List<Integer> groups) {
    if (groups.stream().noneMatch(group -> docket.witnesses(group).contains(self))) {
      return;
    }
    Note.Seats note =
        new Note.Seats(
            docket.round(),
            clockAheadUs,
            groups.stream()
                .flatMap(group -> docket.run().seats().getOrDefault(group, List.of()).stream())
                .toList());
    long untilUs = RunClock.nowUs() + PATIENCE_US;
    Thread.startVirtualThread(
        Threads.guarded(() -> {
          byte[] encoded = Channel.encode(note);
          while (!deliver(judge, encoded) && RunClock.nowUs() < untilUs) {
            RunClock.sleepUntil(RunClock.nowUs() + RETRY_US);
          }
        }));
  }

  private boolean deliver(int judge, byte[] encoded) {
    try (Channel channel = Channel.open(hosts, self, judge)) {
      channel.send(encoded);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private Note.Judged judge(Docket docket, List<Integer> groups, Set<Integer> unheard) {
    Checker checker =
        new Checker(docket.run(), node -> clocksAheadUs.getOrDefault(hosts.machineOf(node), 0L));
    Findings findings = new Findings();
    List<Integer> judged = new ArrayList<>();
    for (int group : groups) {
      Set<Integer> witnesses = docket.witnesses(group);
      if (witnesses.stream().noneMatch(unheard::contains)) {
        List<SeatRecord> seats =
            witnesses.stream()
                .map(machine -> new Parcel(docket.round(), machine))
                .flatMap(parcel -> received.getOrDefault(parcel, List.of()).stream())
                .filter(seat -> seat.group() == group)
                .toList();
        checker.judge(group, seats, findings);
        judged.add(group);
      }
    }
    return new Note.Judged(judged, unheard, findings);
  }

  private Set<Integer> await(Docket docket, List<Integer> groups, BooleanSupplier superseded) {
    Set<Integer> unheard = new TreeSet<>();
    groups.forEach(group -> unheard.addAll(docket.witnesses(group)));
    lastReceivedUs = RunClock.nowUs();
    while (!unheard.isEmpty()
        && !superseded.getAsBoolean()
        && RunClock.nowUs() < lastReceivedUs + PATIENCE_US) {
      RunClock.sleepUntil(RunClock.nowUs() + POLL_US);
      unheard.removeIf(machine -> received.containsKey(new Parcel(docket.round(), machine)));
    }
    return unheard;
  }
}
