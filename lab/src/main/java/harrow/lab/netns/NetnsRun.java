package harrow.lab.netns;

import harrow.lab.check.Checker;
import harrow.lab.check.Verdict;
import harrow.lab.delay.DelayLine;
import harrow.lab.direct.Director;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Sandbox;
import harrow.lab.network.Placement;
import harrow.lab.plan.Plan;
import harrow.lab.real.Busiest;
import harrow.lab.real.Endpoint;
import harrow.lab.real.NodeCommand;
import harrow.lab.real.Performance;
import harrow.lab.real.Setting;
import harrow.lab.real.Shaping;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs a plan with real processes on this machine. It must be called inside a {@link Sandbox}. */
public final class NetnsRun {
  private static final long TICK_US = 1000;
  private static final long LANE_TICK_US = 400;
  private static final int NODES_PER_LANE = Integer.getInteger("harrow.lab.nodes-per-lane", 75);
  private static final long BUSIEST_LEAD_US = 20_000;

  /** A run that has ended. */
  public record Run(Recording recording, Measurements measurements) {
    public Verdict judge() {
      return Verdict.of(recording, new Checker(recording).judgeAll(), measurements);
    }
  }

  private NetnsRun() {}

  public static Run run(Plan plan, NodeCommand command, Path logs, Consumer<String> progress)
      throws IOException {
    Path scratch = Sandbox.furnish();
    if (!plan.scenario().routed()) {
      Addresses.claim();
    }
    List<Endpoint> endpoints = Addresses.of(plan);
    List<Integer> all = IntStream.range(0, endpoints.size()).boxed().toList();
    Setting setting = new Setting(plan, endpoints, all, command, scratch, logs, TICK_US);
    Performance.Result result = perform(setting, progress);
    return new Run(
        result.recording().withFreezes(result.freezes()),
        new Measurements(
            "netns",
            result.notApplied(),
            result.strain().notes(),
            List.copyOf(result.nodes().values()),
            result.uplinks()));
  }

  private static Performance.Result perform(Setting setting, Consumer<String> progress)
      throws IOException {
    Busiest busiest = new Busiest(setting.plan());
    try (Shaping shaping = shaping(setting.plan());
        Performance performance = new Performance(setting, shaping, busiest, progress)) {
      if (performance.form(RunClock.nowUs() + Director.FORMING_US)) {
        performance.begin(
            RunClock.nowUs(),
            BUSIEST_LEAD_US,
            (question, _, bytes) -> busiest.ranked(question, Busiest.rank(bytes)));
        performance.play(_ -> {});
      }
      return performance.finish();
    }
  }

  private static Shaping shaping(Plan plan) {
    Map<Integer, Plan.Node> nodeOfIp = Addresses.nodeOfIp(plan, Placement.initial(plan));
    int lanes = Math.min(plan.sites().size(), Math.ceilDiv(plan.nodes().size(), NODES_PER_LANE));
    DelayLine line =
        new DelayLine(
            plan, nodeOfIp, IntStream.range(0, lanes).toArray(), LANE_TICK_US, tun -> tun::write);
    Routes routes = new Routes(plan.sites().size(), plan.scenario().routed(), line);
    return plan.scenario().routed() ? new Router(plan, routes, nodeOfIp) : routes;
  }
}
