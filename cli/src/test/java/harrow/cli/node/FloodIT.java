package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import harrow.crypto.CredentialFiles;
import harrow.node.udp.Addresses;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real node under {@link Flood}, for 5 s or for {@code -Dflood.seconds}. */
@Timeout(600)
class FloodIT {
  private static final int SECONDS = Integer.getInteger("flood.seconds", 5);

  /** Far less than the flood would take if anything were kept for each packet. */
  private static final long MAX_GROWTH_KB = 48 << 10;

  @AutoClose private Machine machine;

  @Test
  void keepsItsViewAndItsMemoryAndAmplifiesNothing(@TempDir Path directory) throws Exception {
    machine = new Machine(directory);
    Device victim = machine.device("victim").start();
    Device bo = machine.device("bo").with("peer", victim.listen).start();
    Device cy = machine.device("cy").with("peer", victim.listen).start();
    Flood flood =
        new Flood(
            Addresses.toSocket(Addresses.parse(victim.listen)),
            recordInitiation(),
            CredentialFiles.loadAuthority(victim.home));
    try (Line atVictim = victim.connect().join();
        Line atBo = bo.connect().join();
        Line _ = cy.connect().join()) {
      atVictim.awaitMembers(3);
      String view = atBo.awaitMembers(3).path("view").asText();
      long beforeKb = peakKb(victim);
      long startNs = System.nanoTime();
      FutureTask<Void> flooding =
          new FutureTask<>(() -> {
            flood.run(SECONDS);
            return null;
          });
      Thread.ofPlatform().daemon().start(flooding);
      int stable = 0;
      for (; !flooding.isDone(); stable++) {
        JsonNode outcome = atBo.send("still here").await("outcome");
        assertThat(outcome.path("result").asText()).isEqualTo("stable");
        assertThat(outcome.path("view").asText()).isEqualTo(view);
        Thread.sleep(20);
      }
      flooding.get();
      double seconds = (System.nanoTime() - startNs) / 1e9;
      JsonNode status = atVictim.status();
      System.out.printf(
          "%d packets from %d addresses in %.1f s; the node read %s; %d bytes drew %d;"
              + " peak memory %d to %d kB; %d messages stable%n",
          flood.packets,
          flood.addresses,
          seconds,
          status.at("/counters/packets_received"),
          flood.sentBytes,
          flood.answeredBytes,
          beforeKb,
          peakKb(victim),
          stable);
      assertThat(status.at("/groups/0/view").asText()).isEqualTo(view);
      assertThat(status.at("/counters/handshakes_shed").asLong()).isPositive();
      assertThat(flood.answeredBytes).isPositive();
      assertThat(flood.addressesAmplified).isZero();
      assertThat(peakKb(victim) - beforeKb).isLessThan(MAX_GROWTH_KB);
    }
  }

  private byte[] recordInitiation() throws Exception {
    try (DatagramSocket ear = new DatagramSocket(0, InetAddress.getByName("127.0.0.1"))) {
      Device caller = machine.device("di").with("peer", "127.0.0.1:" + ear.getLocalPort()).start();
      DatagramPacket packet = new DatagramPacket(new byte[1500], 1500);
      ear.receive(packet);
      caller.kill();
      return Arrays.copyOf(packet.getData(), packet.getLength());
    }
  }

  private static long peakKb(Device device) throws IOException {
    String status = Files.readString(Path.of("/proc/" + device.process.pid() + "/status"));
    return Long.parseLong(status.replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1"));
  }
}
