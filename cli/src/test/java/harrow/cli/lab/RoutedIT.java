package harrow.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The kernel's NATs, bridges and addresses do what a routed scenario says. */
class RoutedIT {
  private record Heard(String sender, String host, int port, int tookMs) {}

  @TempDir Path out;

  @Test
  void eachProcessHearsWhomTheScenarioLetsItAndNobodyElse() throws Exception {
    Path scenario = Harrow.scenario("routed");
    String node = "python3 '" + scenario.resolveSibling("routed-node.py") + "'";
    try (Harrow lab =
        Harrow.start(
            out,
            Map.of(),
            Harrow.LAUNCHER,
            "lab",
            "run",
            scenario,
            "--on=netns",
            "--out=" + out,
            "--node-command=" + node)) {
      lab.awaitExit(0);
    }
    assertThat(senders("hq.0", "unicast"))
        .containsExactlyInAnyOrder(
            "hq.1 10.0.0.2",
            "camp-0.0 198.18.0.2",
            "camp-0.1 198.18.0.2",
            "camp-1.0 198.18.0.3",
            "camp-1.1 198.18.0.3",
            "camp-0.0 198.18.0.4",
            "camp-0.1 198.18.0.4",
            "camp-1.1 198.18.0.4");
    assertThat(senders("camp-0.0", "unicast"))
        .containsExactlyInAnyOrder(
            "hq.0 10.0.0.1",
            "hq.1 10.0.0.2",
            "camp-0.1 10.0.16.2",
            "camp-1.1 10.0.16.3",
            "camp-0.1 10.0.16.4");
    assertThat(senders("camp-0.0", "broadcast"))
        .containsExactlyInAnyOrder(
            "camp-0.1 10.0.16.2", "camp-1.1 10.0.16.3", "camp-0.1 10.0.16.4");
    assertThat(senders("hq.0", "broadcast")).containsExactly("hq.1 10.0.0.2");
    assertThat(ports("hq.0", "camp-1.0")).hasSize(1).isNotEqualTo(ports("hq.1", "camp-1.0"));
    assertThat(meanMs("camp-0.0", "hq.0")).isGreaterThan(40);
    assertThat(meanMs("camp-0.0", "camp-1.1")).as("the link within its new site").isGreaterThan(15);
    assertThat(Harrow.report(out).at("/node/packets_per_s_mean").asDouble()).isGreaterThan(10);
  }

  private List<Heard> heard(String node, String way) throws IOException {
    return Files.readAllLines(out.resolve("nodes/" + node + ".log")).stream()
        .map(line -> line.split(" "))
        .filter(words -> words[0].equals(way) && !words[1].equals(node))
        .map(words ->
            new Heard(words[1], words[2], Integer.parseInt(words[3]), Integer.parseInt(words[4])))
        .toList();
  }

  private List<String> senders(String node, String way) throws IOException {
    return heard(node, way).stream()
        .map(each -> each.sender() + " " + each.host())
        .distinct()
        .toList();
  }

  private double meanMs(String node, String sender) throws IOException {
    return heard(node, "unicast").stream()
        .filter(each -> each.sender().equals(sender))
        .mapToInt(Heard::tookMs)
        .average()
        .orElseThrow();
  }

  private List<Integer> ports(String node, String sender) throws IOException {
    return heard(node, "unicast").stream()
        .filter(each -> each.sender().equals(sender))
        .map(Heard::port)
        .distinct()
        .toList();
  }
}
