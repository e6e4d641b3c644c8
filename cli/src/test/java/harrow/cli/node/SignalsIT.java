package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays a node that tells of a kept message just as the command is being stopped. */
@Timeout(120)
class SignalsIT {
  private static final Map<String, String> ANSWERS =
      Map.of(
          "status", "{'event':'status'}",
          "join", "{'event':'view','group':'ops','view':'v','me':'ana/1','members':['ana/1']}",
          "leave",
              "{'event':'kept','group':'ops','id':'hq.1','from':'hq','text':'turn back'}\n"
                  + "{'event':'left','group':'ops','reason':'requested'}");

  @ParameterizedTest
  @ValueSource(strings = {"sub", "chat"})
  void whatTheNodeHasToldIsShownBeforeTheEnd(String verb, @TempDir Path directory)
      throws Exception {
    Path socket = directory.resolve("s");
    Path output = directory.resolve("output");
    try (Machine machine = new Machine(directory);
        var _ = new CannedNode(socket, ANSWERS::get)) {
      Process command = machine.start(output, machine.launcher, verb, "ops", "--socket=" + socket);
      while (!Files.readString(output).contains("You are alone")) {
        Thread.sleep(20);
      }
      command.toHandle().destroy();
      command.waitFor();

      assertThat(output).content().endsWith("turn back\n");
    }
  }
}
