package harrow.cli.lab;

import harrow.cli.front.Again;
import harrow.crypto.SavedText;
import harrow.lab.check.Checker;
import harrow.lab.check.Verdict;
import harrow.lab.linux.Sandbox;
import harrow.lab.netns.NetnsRun;
import harrow.lab.picture.Picture;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.ReportFile;
import harrow.lab.report.ReportTable;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code harrow lab run}. */
@Command(
    name = "run",
    description = {
      "Run a scenario, and write report.json and report.html.",
      "Exits 0 only if no promise was broken, no message missed and no view needless."
    },
    footer = "%nExample:%n  harrow lab run scenarios/first-split.toml --on sim --out /tmp/first")
final class RunCommand implements Callable<Integer> {
  enum Way {
    SIM,
    NETNS,
    HOSTS
  }

  @Parameters(paramLabel = "FILE", description = "The scenario.")
  private Path file = Path.of("");

  @Option(
      names = "--on",
      required = true,
      paramLabel = "WAY",
      description = {
        "sim: on simulated time.",
        "netns: real processes, in a network namespace of this machine.",
        "hosts: real processes on many machines, each given this same command."
      })
  private Way way = Way.SIM;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Where the report goes.")
  private Path out = Path.of("");

  @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
  private @Nullable Long seed;

  @Option(names = "--load", paramLabel = "F", description = "Multiplies every traffic rate.")
  private double load = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "For sim; the history is the same with any number. Default: every core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--machines",
      paramLabel = "FILE",
      description = "Replaces the scenario's [machines], as by scenarios/machines/one-core.toml.")
  private @Nullable Path machines;

  @Option(names = "--detail", description = "Also print what came of each event, and the counters.")
  private boolean detail;

  @Option(
      names = "--diary",
      description = "For sim and netns: write each group's faults and views to DIR/groups/.")
  private boolean diary;

  @Mixin private RealOptions real = new RealOptions();

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(load >= 0 && Double.isFinite(load)) || threads < 1) {
      throw new IllegalArgumentException("--load must be 0 or more, and --threads 1 or more");
    }
    Scenario scenario = ScenarioParser.read(file);
    if (machines != null) {
      scenario = scenario.withHazards(ScenarioParser.parseMachines(SavedText.read(machines)));
    }
    Plan plan = Plan.of(seed == null ? scenario : scenario.withSeed(seed), load);
    if (way == Way.HOSTS && scenario.routed()) {
      throw new IllegalArgumentException("nat, readdress and move need --on sim or --on netns");
    }
    Files.createDirectories(out);
    return switch (way) {
      case SIM -> publish(simulate(plan));
      case NETNS ->
          Sandbox.isInside()
              ? publish(runInNamespace(plan))
              : Again.inSandbox(spec, plan.nodes().size());
      case HOSTS ->
          real.hostsRun(plan, System.err::println)
                  .run(real.nodeCommand(), out.resolve("nodes"), this::publish)
              ? 0
              : 1;
    };
  }

  private int publish(Verdict verdict) throws IOException {
    ReportFile.write(verdict.report(), out.resolve("report.json"));
    Picture.write(verdict.report(), verdict.timeline(), out.resolve("report.html"));
    System.out.print(ReportTable.of(verdict.report(), verdict.timeline(), detail));
    return verdict.report().passed() ? 0 : 1;
  }

  private Verdict simulate(Plan plan) throws IOException {
    Simulation.Run run = Simulation.run(plan, Rig.ENGINE, threads, new ProgressLines(plan));
    if (diary) {
      writeDiaries(run.recording());
    }
    return run.judge();
  }

  private Verdict runInNamespace(Plan plan) throws IOException {
    NetnsRun.Run run =
        NetnsRun.run(plan, real.nodeCommand(), out.resolve("nodes"), System.err::println);
    if (diary) {
      writeDiaries(run.recording());
    }
    return run.judge();
  }

  private void writeDiaries(Recording recording) throws IOException {
    Path directory = Files.createDirectories(out.resolve("groups"));
    Checker checker = new Checker(recording);
    for (Plan.Group group : recording.plan().groups()) {
      Files.write(
          directory.resolve(group.name() + ".log"),
          checker.diary(group.index(), recording.seats().getOrDefault(group.index(), List.of())));
    }
  }
}
