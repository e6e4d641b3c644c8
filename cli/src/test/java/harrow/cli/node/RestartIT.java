package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import harrow.crypto.CredentialFiles;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands that are running while their node is stopped politely and started again. */
@Timeout(120)
class RestartIT {
  @AutoClose private Machine machine;

  @Test
  void subChatAndPubComeBackOrEndWithAnError(@TempDir Path directory) throws Exception {
    machine = new Machine(directory);
    Device ana = machine.device("ana").start();
    List<Process> commands = new ArrayList<>();
    for (String verb : List.of("sub", "chat", "pub")) {
      commands.add(
          machine.start(
              directory.resolve(verb),
              machine.launcher,
              verb,
              "ops-" + verb,
              "--socket=" + ana.socket));
    }
    awaitViews(ana);

    restart(ana);
    awaitViews(ana);

    Path ungranted = directory.resolve("ungranted");
    CredentialFiles.saveIdentity(
        ungranted, EarlierAuthority.issue(machine.ca(), "ana", List.of("other"), Entropy.system()));
    restart(ana.with("credentials", ungranted));
    for (Process command : commands) {
      assertThat(command.waitFor()).isOne();
    }
    for (String verb : List.of("sub", "chat", "pub")) {
      assertThat(directory.resolve(verb)).content().contains("put out of ops-" + verb, "granted");
    }
  }

  private static void restart(Device device) throws Exception {
    device.process.destroy();
    assertThat(device.process.waitFor()).isZero();
    device.start();
  }

  private static void awaitViews(Device device) throws Exception {
    for (String verb : List.of("sub", "chat", "pub")) {
      while (!device.log().contains("view group=ops-" + verb)) {
        Thread.sleep(20);
      }
    }
  }
}
