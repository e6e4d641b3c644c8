package harrow.lab.hosts;

import harrow.lab.check.Findings;
import harrow.lab.linux.RunClock;
import harrow.lab.record.Recording;
import harrow.lab.schedule.Freeze;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The leading hub's gathering at the end: every machine's summary, then every group's judgement. If
 * a machine is lost meanwhile, the groups that depended on it are judged again without it.
 */
final class Gathering {
  private static final long SUMMARY_PATIENCE_US = 45_000_000;
  private static final long JUDGEMENT_PATIENCE_US = 3 * Judge.PATIENCE_US;
  private static final long POLL_US = 200_000;
  private static final int ROUNDS = 4;

  final Map<Integer, Summary> summaries = new TreeMap<>();
  final Findings findings = new Findings();
  final Set<Integer> unjudged = new TreeSet<>();

  final Map<Integer, Long> lostUs = new TreeMap<>();

  private final Hosts hosts;
  private final Hub hub;
  private final Recording local;
  private final Consumer<String> progress;

  Gathering(Hosts hosts, Hub hub, Recording local, Consumer<String> progress) {
    this.hosts = hosts;
    this.hub = hub;
    this.local = local;
    this.progress = progress;
    local.plan().groups().forEach(group -> unjudged.add(group.index()));
  }

  /**
   * The hubs number their rounds apart, so that records of the one are not taken for the other's.
   */
  static int callerOf(Note.Roll roll) {
    return roll.round() / ROUNDS;
  }

  void gather(int self) throws InterruptedException {
    await(IntStream.range(0, hosts.count()).boxed().toList(), SUMMARY_PATIENCE_US);
    for (int round = 0; round < ROUNDS && !unjudged.isEmpty(); round++) {
      lostUs.putAll(hub.lostUs());
      Note.Roll roll =
          new Note.Roll(
              self * ROUNDS + round, Map.copyOf(lostUs), freezes(), List.copyOf(unjudged));
      Set<Integer> judges = new Docket(hosts, local, roll).groupsByJudge().keySet();
      progress.accept(
          "checking %d groups on %d machines".formatted(unjudged.size(), judges.size()));
      hub.announce(roll);
      await(List.copyOf(judges), JUDGEMENT_PATIENCE_US);
    }
  }

  List<Freeze> freezes() {
    return summaries.values().stream().flatMap(summary -> summary.freezes().stream()).toList();
  }

  /** Until each of these machines has filed its note, or is lost. */
  private void await(List<Integer> machines, long patienceUs) throws InterruptedException {
    Set<Integer> awaited = new TreeSet<>(machines);
    long heardUs = RunClock.nowUs();
    while (!awaited.isEmpty() && RunClock.nowUs() < heardUs + patienceUs) {
      Optional<Hub.Filed> filed = hub.next(POLL_US);
      if (filed.isEmpty()) {
        awaited.removeAll(hub.lostUs().keySet());
      } else if (awaited.remove(filed.get().machine())) {
        take(filed.get());
        heardUs = RunClock.nowUs();
      }
    }
    awaited.forEach(machine -> hub.lose(machine, local.endUs(), "it did not report"));
  }

  private void take(Hub.Filed filed) {
    if (filed.note() instanceof Note.Finished(Summary summary)) {
      summaries.put(filed.machine(), summary);
      findings.add(summary.findings());
    } else if (filed.note() instanceof Note.Judged judged) {
      findings.add(judged.findings());
      judged.groups().forEach(unjudged::remove);
      judged.unheard().forEach(each -> hub.lose(each, local.endUs(), "its records did not come"));
    }
  }
}
