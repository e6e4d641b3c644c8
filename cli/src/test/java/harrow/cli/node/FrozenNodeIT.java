package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrozenNodeIT {
  private final Map<String, Process> commands = new LinkedHashMap<>();
  @TempDir private Path directory;

  @Test
  void commandsEndAndSayWhy() throws Exception {
    try (Machine machine = new Machine(directory)) {
      Device ana = machine.device("ana").start();
      start(machine, ana, "pub", "ops hi --min-members=2 --hold=5");
      try (Line client = ana.connect()) {
        while (client.status().get("groups").isEmpty()) {
          Thread.sleep(20);
        }
      }
      machine.run("", "kill", "-STOP", Long.toString(ana.process.pid()));
      fillBacklog(ana.socket);
      start(machine, ana, "status", "--all");

      for (Process command : commands.values()) {
        var _ = command.waitFor(25, TimeUnit.SECONDS);
      }
      assertThat(commands.keySet()).as("still waiting").noneMatch(it -> commands.get(it).isAlive());
      assertThat(commands.values()).allMatch(command -> command.exitValue() == 1);
      assertThat(directory.resolve("pub")).content().contains("the node is not answering");
      assertThat(directory.resolve("status")).content().contains("no greeting");
    }
  }

  private void start(Machine machine, Device at, String verb, String rest) throws IOException {
    String line = "exec \"$0\" " + verb + " " + rest + " --socket=\"$1\"";
    commands.put(
        verb,
        machine.start(
            directory.resolve(verb), "sh", "-c", line, machine.launcher, at.socket.toString()));
  }

  /** As clients do that dial again and again. A dial stays in it after its client has closed. */
  private static void fillBacklog(Path socket) {
    while (true) {
      try (SocketChannel dial = SocketChannel.open(StandardProtocolFamily.UNIX)) {
        dial.configureBlocking(false);
        dial.connect(UnixDomainSocketAddress.of(socket));
      } catch (IOException full) {
        return;
      }
    }
  }
}
