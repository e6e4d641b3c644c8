package harrow.lab.hosts;

import harrow.lab.linux.RunClock;
import harrow.lab.plan.Plan;
import harrow.lab.real.Busiest;
import harrow.lab.real.Endpoint;
import harrow.lab.real.NodeCommand;
import harrow.lab.real.NodeFiles;
import harrow.lab.real.Performance;
import harrow.lab.real.Setting;
import harrow.lab.real.Shaping;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Warms the lab's own code before the start, on a node that is then thrown away. Otherwise it would
 * be loaded and compiled at time 0, on the core that the nodes need for the same.
 */
final class Rehearsal {
  /** With less time than this before the start, there is none. */
  static final long LONGEST_US = 18_000_000;

  private static final long FORMING_US = 12_000_000;
  private static final String SCENARIO =
      """
      name = "rehearsal"
      seed = 1
      duration_s = 3
      site = [{name = "stage", nodes = 1}]
      group = [{name = "cast", size = 1, from = "*"}]
      traffic = [{groups = "*", per_s = 1000, bytes = [64, 512]}]
      """;

  private Rehearsal() {}

  static void hold(NodeCommand command, Endpoint endpoint, Path temporary, long tickUs)
      throws IOException {
    Plan plan = Plan.of(ScenarioParser.parse(SCENARIO), 1);
    Path scratch = Files.createTempDirectory(temporary, "harrow-lab");
    Path logs = scratch.resolve("logs");
    Setting setting =
        new Setting(plan, List.of(endpoint), List.of(0), command, scratch, logs, tickUs);
    try (var _ = new Tidying(() -> NodeFiles.delete(scratch));
        Performance performance =
            new Performance(setting, Shaping.NONE, new Busiest(plan), _ -> {})) {
      if (performance.form(RunClock.nowUs() + FORMING_US)) {
        performance.begin(RunClock.nowUs(), 0, (_, _, _) -> {});
        performance.play(_ -> {});
      }
    }
  }
}
