package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What programs see of a real process. */
@Timeout(120)
class SocketIT {
  @AutoClose private Machine machine;

  @BeforeEach
  void setUp(@TempDir Path directory) {
    machine = new Machine(directory);
  }

  @Test
  void aPipeIntoSocatJoinsSendsAndHearsTheOutcome() throws Exception {
    Device ana = machine.device("ana").start();
    String requests =
        """
        {"op":"join","group":"ops"}
        {"op":"send","group":"ops","ref":"1","text":"grüße"}
        """;
    Ended socat = machine.run(requests, "socat", "-t60", "-", "UNIX-CONNECT:" + ana.socket);
    assertThat(socat.output()).containsSubsequence("hello", "view", "grüße", "stable");
  }

  @Test
  void aVisitorWithoutAPositionIsToldOfARestartThatHasEmptiedTheDisk() throws Exception {
    Device ana = machine.device("ana").start();
    awaitMark(ana, "has-run");
    ana.kill();
    assertThat(visit(ana.start()))
        .as("its very first join")
        .contains("stable")
        .doesNotContain("\"gap\"");
    awaitMark(ana, "has-joined");
    ana.kill();
    machine.run("", "rm", "-r", ana.state.toString());

    assertThat(visit(ana.start())).containsPattern("\"gap\".*\"reason\":\"rejoin\"");
  }

  private static void awaitMark(Device device, String name) throws InterruptedException {
    while (!Files.exists(device.home.resolve(name))) {
      Thread.sleep(20);
    }
  }

  private String visit(Device device) throws Exception {
    String requests =
        """
        {"op":"join","group":"ops","passing":true}
        {"op":"send","group":"ops","ref":"1","text":"here"}
        """;
    return machine.run(requests, "socat", "-t60", "-", "UNIX-CONNECT:" + device.socket).output();
  }

  @Test
  void helloListsWhatMayBeAskedAndASendWithAnyOtherFieldGoesToNobody() throws Exception {
    Device ana = machine.device("ana").start();
    Ended hello = machine.run("", "socat", "-t60", "-", "UNIX-CONNECT:" + ana.socket);
    assertThat(hello.output()).containsPattern("\"supports\":.*\"send\":\\[[^]]*\"min_members\"");

    Line client = ana.connect().join();
    client.awaitMembers(1);
    client.say("{'op':'send','group':'ops','ref':'r','text':'for ben','to':'ben'}");
    assertThat(client.await("outcome").get("reason").asText()).contains("no field 'to'");
    assertThat(client.send("for all").await("message").get("seq").asInt()).isEqualTo(1);
  }

  @Test
  void badInputCostsNeitherTheConnectionNorTheGroup() throws Exception {
    Line client = machine.device("ana").start().connect().join();
    JsonNode view = client.awaitMembers(1);
    for (String bad :
        new String[] {"\0\1", "[".repeat(9999), "x".repeat(3 << 20), "{'op':'join','group':'x'}"}) {
      assertThat(client.say(bad).next().get("event").asText()).isEqualTo("error");
    }
    for (int size : new int[] {65_537, 3 << 20}) {
      assertThat(client.send("x".repeat(size)).next().get("result").asText()).isEqualTo("refused");
    }
    JsonNode largest = client.send("\\u0001".repeat(65_536)).await("message");
    assertThat(largest.get("text").asText()).isEqualTo("\1".repeat(65_536));
    assertThat(largest.get("view")).isEqualTo(view.get("view"));
  }

  @Test
  void aClientThatStopsReadingGetsNoGapAndThenSlow() throws Exception {
    Device ana = machine.device("ana").start();
    Line slow = ana.connect().join();
    Line sender = machine.device("bo").with("peer", ana.listen).start().connect().join();
    sender.awaitMembers(2);
    long stable = 0;
    for (boolean together = true; together; ) {
      JsonNode event = sender.send("x".repeat(60_000)).next();
      for (; !event.has("result"); event = sender.next()) {
        together &= event.path("members").size() != 1;
      }
      if (together && event.get("result").asText().equals("stable")) {
        stable = event.get("seq").asLong();
      }
    }

    slow.awaitMembers(2);
    assertThat(readUntilSlow(slow, 1)).isPositive().isGreaterThanOrEqualTo(stable);
    slow.join().awaitMembers(2);
  }

  @Test
  void manyClientsThatStopReadingEachGetNoGapAndThenSlow() throws Exception {
    Device ana = machine.device("ana").start();
    Line sender = ana.connect().join();
    sender.awaitMembers(1);
    Map<Line, Long> firstSeqs = new LinkedHashMap<>();
    // Sixteen are more than would fit unshared, and 24 MiB is more than any client's buffer.
    for (int sent = 0; sent < 400; sent++) {
      if (sent < 16) {
        Line slow = ana.connect().join();
        firstSeqs.put(slow, slow.awaitMembers(1).get("next_seq").asLong());
      }
      JsonNode outcome = sender.send("x".repeat(60 << 10)).await("outcome");
      assertThat(outcome.get("result").asText()).isEqualTo("stable");
    }
    for (var slow : firstSeqs.entrySet()) {
      assertThat(readUntilSlow(slow.getKey(), slow.getValue())).isGreaterThan(slow.getValue());
    }
  }

  @Test
  void aClientThatAsksWithoutReadingGetsEveryAnswer() throws Exception {
    Line client = machine.device("ana").start().connect();
    int count = 8000;
    client.say("{'op':'status'}\n".repeat(count) + "{'op':'join','group':'ops'}");
    for (int i = 0; i < count; i++) {
      assertThat(client.next().get("event").asText()).isEqualTo("status");
    }
    client.awaitMembers(1);
  }

  @Test
  void theMetricsPassPromtool() throws Exception {
    String address = Machine.freeTcpAddress();
    Device ana = machine.device("ana").with("metrics", address).start();
    try (Line client = ana.connect().join()) {
      client.send("x").await("outcome");
      try (var page = URI.create("http://" + address + "/metrics").toURL().openStream()) {
        String text = new String(page.readAllBytes());
        assertThat(text)
            .contains("harrow_group_members{group=\"ops\"} 1", "harrow_messages_sent_total 1")
            .contains(
                "harrow_site{site=",
                "harrow_uplink_congested 0",
                "harrow_uplink_bytes_per_second ");
        assertThat(machine.run(text, "promtool", "check", "metrics")).isEqualTo(new Ended(0, ""));
      }
    }
  }

  /** Returns the last {@code seq}, having checked that there was no gap. */
  private static long readUntilSlow(Line client, long firstSeq) throws Exception {
    long nextSeq = firstSeq;
    JsonNode event = client.next();
    for (; !event.get("event").asText().equals("left"); event = client.next()) {
      if (event.has("seq")) {
        assertThat(event.get("seq").asLong()).isEqualTo(nextSeq++);
      }
    }
    assertThat(event.get("reason").asText()).isEqualTo("slow");
    return nextSeq - 1;
  }
}
