package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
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
  @AutoClose private ServerSocketChannel server;
  private Path socket;

  @BeforeEach
  void listen(@TempDir Path directory) throws IOException {
    machine = new Machine(directory);
    socket = directory.resolve("s");
    server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(socket));
    Thread.startVirtualThread(this::serve);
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

  private void serve() {
    try (SocketChannel client = server.accept()) {
      Thread.startVirtualThread(this::serve);
      say(client, "{'event':'hello','node':'ana','protocol':1}");
      BufferedReader in = new BufferedReader(Channels.newReader(client, UTF_8));
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        JsonNode request = new ObjectMapper().readTree(line);
        switch (request.get("op").asText()) {
          case "status" -> say(client, STATUS);
          case "join" -> say(client, JOINED);
          case "send" -> say(client, OUTCOME);
          default -> {}
        }
      }
    } catch (IOException _) {
      // The command has ended, or the test.
    }
  }

  private static void say(SocketChannel client, String json) throws IOException {
    client.write(UTF_8.encode(json.replace('\'', '"').replace("%", HOSTILE) + "\n"));
  }
}
