package harrow.lab.hosts;

import harrow.lab.check.Findings;
import harrow.lab.check.Verdict;
import harrow.lab.direct.Director;
import harrow.lab.linux.MachineException;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.plan.Plan;
import harrow.lab.real.Busiest;
import harrow.lab.real.NodeCommand;
import harrow.lab.real.NodeFiles;
import harrow.lab.real.Performance;
import harrow.lab.real.Setting;
import harrow.lab.real.Shaping;
import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.record.Violations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One machine's run, from the start time to the verdict. The same code runs on every machine. */
public final class HostsRun {
  /** What every machine must be given alike. Time 0 is the start plus the lead. */
  public record Terms(Hosts hosts, Instant start, Duration lead, Supply supply) {}

  /** Takes the verdict, on machine 0, or on machine 1 if that is lost. */
  public interface Publisher {
    void publish(Verdict verdict) throws IOException;
  }

  /** Coarse, because on one core every waking of the lab is taken from the nodes. */
  private static final long TICK_US = 10_000;

  /** Leaves time for the counts to reach the hubs, and for their ranking to come back. */
  private static final long BUSIEST_LEAD_US = 1_500_000;

  /** Time for a hub to tell every machine that the run is over. */
  private static final Duration FAREWELL = Duration.ofSeconds(20);

  private final Terms terms;
  private final Hosts hosts;
  private final int self;
  private final Consumer<String> progress;
  private final long zeroUs;
  private final long endUs;
  private final Busiest busiest;
  private final Judge judge;
  private final Optional<Hub> hub;
  private final Closeable door;
  private final Allegiance hubs;
  private final Violations unformed = Violations.none();
  private long formedUs;

  public HostsRun(Terms terms, int self, Consumer<String> progress) throws IOException {
    this.terms = terms;
    this.self = self;
    this.progress = progress;
    hosts = terms.hosts();
    RunClock.countFrom(terms.start());
    zeroUs = terms.lead().toNanos() / 1000;
    endUs = zeroUs + hosts.plan().scenario().durationUs() + Director.DRAIN_US;
    if (self < 0 || self >= hosts.count()) {
      throw new MachineException("the index must be from 0 to " + (hosts.count() - 1));
    }
    if (RunClock.nowUs() >= zeroUs) {
      throw new MachineException("time 0 has passed: give a later start time");
    }
    String run = digest(terms);
    busiest = new Busiest(hosts.plan());
    judge = new Judge(hosts, self);
    hub =
        self <= Hub.DEPUTY
            ? Optional.of(new Hub(hosts, self, busiest, run, zeroUs, progress))
            : Optional.empty();
    door = Door.open(hosts, self, judge, hub);
    hubs = new Allegiance(hosts, self, busiest);
    hubs.connect(run, zeroUs);
  }

  /** Returns whether the whole run kept every promise, once the report is written. */
  public boolean run(NodeCommand command, Path logs, Publisher publisher)
      throws IOException, InterruptedException {
    Probes probes = new Probes(hosts, self, zeroUs, endUs, hubs::tell);
    Performance.Result result = perform(command, logs);
    Recording local = result.recording().endingAt(endUs);
    Findings ofNodes = new Findings();
    local.nodes().forEach(ofNodes::add);
    ofNodes.add(unformed);
    hubs.tell(
        new Note.Finished(
            new Summary(
                List.copyOf(result.nodes().values()),
                ofNodes,
                result.notApplied(),
                result.strain(),
                result.freezes(),
                formedUs,
                hubs.clockAheadUs(),
                probes.paths())));
    result.strain().notes().forEach(progress);
    if (self == Hub.DEPUTY) {
      hub.orElseThrow().watchTheChief(endUs);
    }
    boolean passed = shareTheChecking(local, publisher);
    hub.ifPresent(Hub::close);
    door.close();
    return passed;
  }

  private boolean shareTheChecking(Recording local, Publisher publisher)
      throws InterruptedException {
    Thread gathering = null;
    while (true) {
      if (gathering == null && hubs.leads()) {
        gathering = Threads.start("gathering", () -> conclude(hub.orElseThrow(), local, publisher));
      }
      Note note = hubs.nextEnding();
      if (note instanceof Note.Roll roll) {
        judge
            .sit(new Docket(hosts, local, roll), hubs.clockAheadUs(), hubs::hasEnding)
            .ifPresent(judged -> hubs.answer(roll, judged));
      } else if (note instanceof Note.Over(boolean passed)) {
        if (gathering != null) {
          gathering.join(FAREWELL);
        }
        return passed;
      }
    }
  }

  private Performance.Result perform(NodeCommand command, Path logs) throws IOException {
    Path temporary = Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp"));
    if (RunClock.nowUs() < -Rehearsal.LONGEST_US) {
      Rehearsal.hold(command, hosts.endpoints().get(hosts.firstNode(self)), temporary, TICK_US);
    }
    Path scratch = Files.createTempDirectory(temporary, "harrow-lab");
    List<Integer> local = hosts.nodesOf(self).boxed().toList();
    Setting setting =
        new Setting(hosts.plan(), hosts.endpoints(), local, command, scratch, logs, TICK_US);
    Shaping shaping = terms.supply() == Supply.LAB ? new Detour(hosts, self) : Shaping.NONE;
    try (var _ = new Tidying(() -> NodeFiles.delete(scratch));
        var _ = new Tidying(shaping::close);
        Performance performance = new Performance(setting, shaping, busiest, progress)) {
      RunClock.sleepUntil(0);
      formedUs = performance.form(zeroUs) ? RunClock.nowUs() : zeroUs;
      RunClock.sleepUntil(zeroUs);
      Director director = performance.director();
      for (Plan.Group group : director.unformed()) {
        unformed.add(
            Promise.DEADLINES, zeroUs, group.name() + ": not formed on " + hosts.name(self));
      }
      performance.begin(
          zeroUs,
          BUSIEST_LEAD_US,
          (question, askedUs, bytes) -> {
            // A hub's machine always reports, since the first report is what opens a ranking.
            if (hub.isPresent() || !bytes.isEmpty()) {
              hubs.tell(new Note.Bytes(question, askedUs, bytes));
            }
          });
      performance.play(nowUs -> noteLosses(director, nowUs));
      return performance.finish();
    }
  }

  /** From now on the applications treat these nodes as crashed. Judges use the true time. */
  private void noteLosses(Director director, long nowUs) {
    BitSet nodes = new BitSet();
    hubs.takeLost().forEach(machine -> hosts.nodesOf(machine).forEach(nodes::set));
    if (!nodes.isEmpty()) {
      director.chronicle().lose(zeroUs, nowUs, nodes);
    }
  }

  private void conclude(Hub own, Recording local, Publisher publisher)
      throws IOException, InterruptedException {
    Gathering gathering = new Gathering(hosts, own, local, progress);
    gathering.gather(self);
    Violations unjudged = Violations.none();
    for (int group : gathering.unjudged) {
      String name = hosts.plan().groups().get(group).name();
      unjudged.add(Promise.NODE_FAILURE, endUs, name + ": no machine was able to check it");
    }
    gathering.findings.add(unjudged);
    Survey survey =
        new Survey(hosts, terms.supply(), gathering.summaries, gathering.lostUs.keySet());
    Verdict verdict =
        Verdict.of(
            Docket.withLosses(hosts, local, gathering.lostUs).withFreezes(gathering.freezes()),
            gathering.findings,
            survey.measurements(),
            survey.machines());
    publisher.publish(verdict);
    own.close();
    own.announce(new Note.Over(verdict.report().passed()));
  }

  /** Guards against a slip of the hand, such as an old scenario file on one machine. */
  private static String digest(Terms terms) {
    Hosts hosts = terms.hosts();
    return "%x %s %s %s"
        .formatted(
            (hosts.plan().scenario() + " " + hosts.plan().load() + hosts.endpoints()).hashCode(),
            terms.start(),
            terms.lead(),
            terms.supply());
  }
}
