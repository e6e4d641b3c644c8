package harrow.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, real sockets, nftables cuts and the delay line, judged by the lab's checker. */
class NetnsIT {
  @TempDir Path out;

  private Harrow run(String... options) throws IOException {
    Stream<Object> words =
        Stream.of(
            Harrow.LAUNCHER,
            "lab",
            "run",
            Harrow.scenario("every-fault"),
            "--on",
            "netns",
            "--out",
            out);
    return Harrow.start(out, Map.of(), Stream.concat(words, Stream.of(options)).toArray());
  }

  @Test
  void everyPromiseHoldsThroughEveryKindOfFault() throws Exception {
    try (Harrow lab = run()) {
      lab.awaitExit(0);
    }
    JsonNode report = Harrow.report(out);
    assertThat(report.at("/not_applied")).isEmpty();
    assertThat(report.at("/messages/missed").asLong()).isZero();
    assertThat(report.at("/deliveries").asLong()).isGreaterThan(5000);
    assertThat(Harrow.events(report)).hasSize(14);
    // A judged split passes only if the sides parted, so the cut and the crash were real.
    assertThat(report.at("/split_ms/judged").asInt()).isEqualTo(3);
    assertThat(report.at("/wait_ms/p50").asDouble()).as("one round trip").isGreaterThan(60);
    assertThat(report.at("/uplink/kbit_s_peak").asDouble()).isBetween(10.0, 2020.0);
    assertThat(report.at("/node/packets_per_s_mean").asDouble()).isPositive();
    assertThat(report.at("/node/cpu_cores_mean").asDouble()).isPositive();
    assertThat(report.at("/node/rss_mb_max").asDouble()).isGreaterThan(10);
    assertThat(report.at("/rekey/dh_mean").asDouble()).isPositive();
    assertThat(out.resolve("nodes/hq.0.log")).isNotEmptyFile();
  }

  @Test
  void killingTheLabKillsEveryNode() throws Exception {
    List<ProcessHandle> started;
    try (Harrow lab = run()) {
      lab.awaitOutput("groups formed");
      started = lab.process().descendants().toList();
    }
    assertThat(started).hasSizeGreaterThan(8);
    for (ProcessHandle process : started) {
      process.onExit().get(1, TimeUnit.MINUTES);
    }
  }

  @Test
  void aNodeThatCannotStartFailsTheRunInItsOwnWords() throws Exception {
    try (Harrow lab = run("--node-command", "sh -c 'echo no radio; exit 3'")) {
      lab.awaitExit(1);
      assertThat(lab.output()).contains("node_failure", "exited with code 3: no radio");
    }
  }

  @Test
  void aRunThatCannotFitIsRefused() throws Exception {
    try (Harrow lab = run("--node-mb", "10000000")) {
      lab.awaitExit(1);
      assertThat(lab.output()).contains("8 nodes need about").doesNotContain("starting", "\tat ");
    }
  }

  @Test
  void theDemoSplitsAndMerges() throws Exception {
    try (Harrow demo = Harrow.start(out, Map.of(), Harrow.LAUNCHER, "demo")) {
      demo.awaitExit(0);
      assertThat(demo.output())
          .containsSubsequence("heard by 12", "heard by 7", "heard by 5", "heard by 12")
          .contains("4 different keys");
    }
  }
}
