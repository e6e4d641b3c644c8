package harrow.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The many-machines way of running, with network namespaces as the machines. */
class HostsIT {
  private static final int LEAD_S = 20;

  @Test
  void aLostHostCountsAsCrashedNodesAndTheRestIsStillChecked(@TempDir Path out) throws Exception {
    JsonNode report = runLosing(3, 14, out, 0);
    assertThat(report.at("/not_applied")).isEmpty();
    assertThat(report.at("/messages/missed").asLong()).isZero();
    assertThat(report.at("/deliveries").asLong()).isGreaterThan(2000);
    assertThat(report.at("/detail/audited_views").asLong()).isPositive();
    assertThat(Harrow.events(report)).hasSize(5).endsWith("lose the machine of valley.2");
    assertThat(report.at("/detail/events/0/split_ms/judged").asInt()).isEqualTo(2);
    assertThat(report.at("/detail/events/4/split_ms/judged").asInt()).isPositive();
    assertThat(report.at("/machines/lost")).hasToString("[3]");
    assertThat(report.at("/machines/between_sites/rtt_ms/p50").asDouble()).isGreaterThan(59);
    assertThat(report.at("/machines/within_sites/probes").asLong()).isPositive();
  }

  /** It goes just before it would rank the busiest, and before anyone knows that it has. */
  @Test
  void evenTheHostThatReportsCanBeLost(@TempDir Path out) throws Exception {
    JsonNode report = runLosing(0, 6, out, 1);

    assertThat(report.at("/machines/lost")).hasToString("[0]");
    assertThat(report.at("/messages/missed").asLong()).isZero();
    assertThat(report.at("/deliveries").asLong()).isGreaterThan(1000);
    assertThat(Harrow.events(report)).contains("lose the machine of hq.0");
  }

  private static JsonNode runLosing(int host, int atS, Path out, int reporter) throws Exception {
    try (Harrow labs =
        Harrow.start(
            out,
            Map.of("LOSE", host + ":" + (LEAD_S + atS)),
            Harrow.LAUNCHER.resolveSibling("lab/scripts/hosts-on-one-machine"),
            Harrow.LAUNCHER,
            4,
            out,
            Harrow.scenario("four-hosts"),
            "--lead",
            LEAD_S)) {
      labs.awaitExit(0);
    }
    return Harrow.report(out.resolve(Integer.toString(reporter)));
  }
}
