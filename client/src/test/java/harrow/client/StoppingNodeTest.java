package harrow.client;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a consumer handles around its node's end is acknowledged, so that no later run repeats it.
 */
class StoppingNodeTest extends PlayedNode {
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final List<String> told = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;

  @BeforeEach
  void listen() throws Exception {
    connect(directory, events::add);
    client.keeping().listen("g", event -> told.add(idOf(event)));
  }

  @Test
  void aStoppingNodesBacklogIsLeftForItsNextRun() throws Exception {
    kept(1, "");
    assertThat(acknowledged()).containsExactly("b.f.1");
    Files.delete(socket);
    kept(2, "");
    kept(3, "");
    JsonNode question = asked().getFirst();
    say("{'event':'left','group':'g','reason':'shutdown'}");
    say("{'event':'belongs','group':'g','ref':%s}".formatted(question.get("ref")));

    assertThat(acknowledged()).isEmpty();
    assertThat(told).containsExactly("b.f.1");
    var _ = client.join("g");
    assertThat(request().path("after").asText()).isEqualTo("e-1");
  }

  @Test
  void oneThatCameLiveIsHandledAndTheNextRunAcknowledgesIt() throws Exception {
    Files.delete(socket);
    node.shutdownInput();
    say("{'event':'message','group':'g','from':'b/1','proved':true,'text':'x','id':'b.f.1'}");
    say("{'event':'left','group':'g','reason':'shutdown'}");
    while (!(events.take() instanceof Event.Left)) {
      // Those of the connection come first.
    }
    runAgain();
    kept(1, "");
    kept(2, "");

    assertThat(acknowledged()).containsOnly("b.f.1", "b.f.2");
    assertThat(told).containsExactly("b.f.1", "b.f.2");
    assertThat(directory.resolve("acks")).isEmptyDirectory();
  }

  @Test
  void soDoesItWhatTheNodeMayNotHaveSaved() throws Exception {
    kept(1, "");
    assertThat(acknowledged()).containsExactly("b.f.1");
    server.close();
    node.close();
    while (!(events.take() instanceof Event.Disconnected)) {
      // Those of the connection come first.
    }
    runAgain();
    say("{'event':'kept_through','group':'g','cursor':'e-1'}");

    assertThat(acknowledged()).containsExactly("b.f.1");
  }

  @Test
  void aNextNodesSocketIsNotTakenForTheStoppedOnes() throws Exception {
    Files.move(Files.createFile(directory.resolve("next")), socket, REPLACE_EXISTING);
    kept(1, "");

    assertThat(acknowledged()).isEmpty();
    assertThat(told).isEmpty();
  }

  @Test
  void whatAnEarlierRunHadIsNotToldAfterAReconnection() throws Exception {
    say("{'event':'kept_had','group':'g','ids':['b.f.2-3']}");
    kept(1, "");
    node.close();
    accept();
    for (int number = 2; number <= 4; number++) {
      kept(number, "");
    }
    var _ = asked();

    assertThat(told).containsExactly("b.f.1", "b.f.4");
  }

  @Test
  void aNodeWhoseSocketWasOnlyRemovedIsStillHeard() throws Exception {
    Files.delete(socket);
    kept(1, "");
    kept(2, "");
    say("{'event':'error','group':'g','ref':%s}".formatted(asked().getFirst().get("ref")));
    kept(3, "");

    assertThat(acknowledged()).endsWith("b.f.3");
    assertThat(told).containsExactly("b.f.1", "b.f.2", "b.f.3");
  }

  @Test
  void whatACrashedNodeMayNotHaveSavedIsAcknowledgedToTheNext() throws Exception {
    kept(1, "");
    node.close();
    accept();
    say("{'event':'kept_through','group':'g','cursor':'e-1'}");

    assertThat(acknowledged()).containsExactly("b.f.1");
  }

  @Test
  void aMessageThatComesAfterItsReplacementIsAcknowledgedUntold() throws Exception {
    kept(2, ",'key':'k','order':2");
    kept(1, ",'key':'k','order':1");

    assertThat(acknowledged()).containsExactly("b.f.2", "b.f.1");
    assertThat(told).containsExactly("b.f.2");
  }

  private void runAgain() throws Exception {
    close();
    Files.deleteIfExists(socket);
    listen();
  }

  private static String idOf(KeptEvent event) {
    return event instanceof KeptEvent.Live live
        ? live.message().id()
        : ((KeptEvent.Arrived) event).message().id();
  }

  private void kept(int number, String more) throws IOException {
    say(
        "{'event':'kept','group':'g','from':'b','proved':true,'text':'x','id':'b.f.%d','cursor':'e-%d'%s}"
            .formatted(number, number, more));
  }

  private List<String> acknowledged() throws Exception {
    return asked().stream()
        .filter(each -> each.has("id"))
        .map(each -> each.get("id").asText())
        .toList();
  }

  /** The client's requests since the last call, once it has handled all that was said. */
  private List<JsonNode> asked() throws Exception {
    say("{'event':'rekeying','group':'g'}");
    while (!(events.take() instanceof Event.Rekeying)) {
      // Those of the connection come first.
    }
    var _ = client.status();
    List<JsonNode> all = new ArrayList<>();
    for (JsonNode next = request(); !next.get("op").asText().equals("status"); next = request()) {
      all.add(next);
    }
    return all;
  }
}
