package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** V13 as an operator meets it. */
@Timeout(120)
class UnlistedIT {
  @TempDir private Path directory;
  @AutoClose private Machine machine;

  @Test
  void aDeviceThatHoldsAGroupUpIsNamedAndCanBeRevoked() throws Exception {
    machine = new Machine(directory);
    String metrics = Machine.freeTcpAddress();
    Device ana = machine.device("ana").with("metrics", metrics).start();
    Device bo = machine.device("bo").with("peer", ana.listen).start();
    try (Line atAna = ana.connect().join();
        Line atBo = bo.connect().join();
        Heckler trudy = new Heckler(machine.device("trudy"), ana)) {
      atAna.awaitMembers(2);
      while (group(atAna).path("unlisted").isEmpty()) {
        trudy.heckle();
      }
      atBo.await("rekeying");

      assertThat(group(atAna).path("unlisted").toString()).isEqualTo("[\"trudy\"]");
      assertThat(group(atAna).path("members").toString()).doesNotContain("trudy");
      String warning = "warning: unlisted group=ops device=trudy";
      assertThat(ana.logWith(warning)).containsOnlyOnce(warning);
      assertThat(page(metrics)).contains("harrow_group_unlisted{group=\"ops\"} 1");
      assertThat(machine.run("", machine.launcher, "status", "--socket=" + ana.socket).output())
          .contains("in no view: trudy");

      String revocation = Base64.getEncoder().encodeToString(machine.ca().revoke("trudy").encode());
      atAna.say("{'op':'revoke','data':'" + revocation + "'}").await("revoked");
      while (!group(atAna).path("phase").asText().equals("open")) {
        trudy.heckle();
      }
      trudy.heckle();
      assertThat(atAna.send("at last").await("outcome").path("result").asText())
          .isEqualTo("stable");
      assertThat(page(metrics)).contains("harrow_group_unlisted{group=\"ops\"} 0");
    }
  }

  @Test
  void oneJoinThatIsNeverFinishedIsLoggedAndCounted() throws Exception {
    machine = new Machine(directory);
    Device ana = machine.device("ana").start();
    try (Line atAna = ana.connect().join()) {
      atAna.awaitMembers(1);
      try (Heckler trudy = new Heckler(machine.device("trudy"), ana)) {
        while (atAna.status().at("/counters/handshakes").asLong() == 0) {
          trudy.heckle();
        }
        trudy.heckle();
      }
      while (atAna.status().at("/counters/joins_unfinished").asLong() == 0) {
        Thread.sleep(100);
      }
      String line = "unfinished_join group=ops device=trudy";
      assertThat(ana.logWith(line)).contains(line);
    }
  }

  private static JsonNode group(Line line) throws IOException {
    return line.status().at("/groups/0");
  }

  private static String page(String address) throws IOException {
    try (var page = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }
}
