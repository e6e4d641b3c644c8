package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays a node that passes on whatever others have called themselves, or said. */
@Timeout(120)
class EscapesIT {
  /** It stands for each % below. */
  private static final String HOSTILE = "eve\\u001b[2J\\u009b8m\\u0007";

  private static final String STATUS =
      "{'event':'status','node':'ana','site':'%','revoked':['%'],'groups':[{'group':'ops',"
          + "'phase':'open','members':['ana/1','%/1'],'missing':['%2'],'waiting_for':['%'],"
          + "'unlisted':['%']}],'peers':[{'name':'%','site':'%','address':'10.0.0.1:1',"
          + "'reach':'up','packet_bytes':1452,'grants':['%']}]}";
  private static final String JOINED =
      "{'event':'view','group':'ops','view':'v','me':'ana/1','members':['ana/1','%/1']}\n"
          + "{'event':'message','group':'ops','view':'v','seq':1,'from':'%/1','text':'%'}";
  private static final String OUTCOME =
      "{'event':'outcome','group':'ops','ref':'1','view':'v','result':'partial','missing':['%/1']}";

  @AutoClose private Machine machine;
  @AutoClose private CannedNode node;
  private Path socket;

  @BeforeEach
  void listen(@TempDir Path directory) throws IOException {
    machine = new Machine(directory);
    socket = directory.resolve("s");
    var answers = new HashMap<>(Map.of("status", STATUS, "join", JOINED, "send", OUTCOME));
    answers.replaceAll((_, answer) -> answer.replace("%", HOSTILE));
    node = new CannedNode(socket, answers::get);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status",
        "status --all",
        "status --json",
        "netcheck",
        "pub ops hi",
        "pub ops hi --json",
        "chat ops <<< hi",
        "sub ops --count 1 < /dev/null",
        "sub ops --count 1 --raw",
        "sub ops --count 1 --json"
      })
  void nothingReachesTheTerminalUnescaped(String verb) throws Exception {
    String line = "NO_COLOR=1 HARROW_SOCKET='%s' '%s' %s".formatted(socket, machine.launcher, verb);
    String shown =
        machine
            .run(
                "", "env", "LC_ALL=C.UTF-8", "SHELL=/bin/bash", "script", "-qec", line, "/dev/null")
            .output();
    assertThat(shown).contains("eve").doesNotContain("\033", "\u009b", "\007");
  }
}
