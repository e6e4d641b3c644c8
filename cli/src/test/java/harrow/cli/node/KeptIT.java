package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import harrow.client.Client;
import harrow.client.Keeping;
import harrow.client.KeptEvent;
import harrow.client.KeptFile;
import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.Receipts;
import harrow.client.Saved;
import harrow.client.Send;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kept messages on real nodes, through the socket and the Java library. */
@Timeout(120)
class KeptIT {
  private static final Duration HOUR = Duration.ofHours(1);

  private final List<Client> clients = new ArrayList<>();
  private Machine machine;
  private Device ana;
  private Device bo;
  private Device cy;

  /** All three belong, and then the third goes away. */
  @BeforeEach
  void meet(@TempDir Path directory) throws Exception {
    machine = new Machine(directory);
    ana = machine.device("ana").with("group", "ops");
    bo = machine.device("bo").with("group", "ops").with("peer", ana.listen);
    cy = machine.device("cy").with("group", "ops").with("peer", bo.listen);
    ana.start();
    bo.start();
    cy.start();
    for (Device device : List.of(ana, bo)) {
      try (Line line = device.connect().join()) {
        line.awaitMembers(3);
        line.send("hello").await("outcome");
      }
    }
    cy.kill();
  }

  @AfterEach
  void stop() {
    clients.forEach(Client::close);
    machine.close();
  }

  @Test
  void aSendForOneViewIsNotKeptUnlessOnlyItsLiveCopyIsMeant() throws Exception {
    try (Line sender = ana.connect().join()) {
      String view = sender.awaitMembers(2).path("view").asText();
      String send = "{'op':'send','group':'ops','ref':'1','keep_s':60,'text':'go','view':'%s'}";

      assertThat(sender.say(send.formatted(view)).await("outcome").toString())
          .contains("refused", "cannot be for one view");
      assertThat(sender.say(send.formatted("live:" + view)).await("outcome").toString())
          .contains("stable");
    }
  }

  @Test
  void aPlainClientGetsItLiveOrLateAndOnlyOnce() throws Exception {
    String text = "x".repeat(Payload.MAX_BYTES);
    JsonNode saved;
    try (Line sender = ana.connect().join();
        Line present = bo.connect().join()) {
      sender.awaitMembers(2);
      present.awaitMembers(2);
      saved =
          sender
              .say("{'op':'send','group':'ops','ref':'1','keep_s':60,'text':'" + text + "'}")
              .await("saved");
      JsonNode outcome = sender.await("outcome");
      assertThat(outcome.path("result").asText()).isEqualTo("stable");
      JsonNode live = present.await("message");
      assertThat(List.of(outcome.get("id"), live.get("id"))).containsOnly(saved.get("id"));
      assertThat(live.path("proved").asBoolean()).isTrue();
      assertThat(live.path("text").asText()).isEqualTo(text);
      present.say("{'op':'follow','group':'ops'}").await("logged");
    }
    ana.kill();

    try (Line away = cy.start().connect().join()) {
      JsonNode late = away.await("kept");
      assertThat(late.get("id")).isEqualTo(saved.get("id"));
      assertThat(late.get("sent_ms")).isEqualTo(saved.get("sent_ms"));
      assertThat(late.toString())
          .contains("\"from\":\"ana\",\"proved\":true,\"late\":true", text)
          .doesNotContain("\"seq\"");
      String ack = "{'op':'ack','group':'ops','id':%s}";
      away.say(ack.formatted(late.get("id")));
      away.say("{'op':'send','group':'ops','ref':'1','keep_s':60,'text':'seen'}");
      away.say(ack.formatted(away.await("outcome").get("id")));
      away.say("{'op':'status'}").await("status");
      away.say("{'op':'log','group':'ops'}").await("log_end");
    }
    cy.kill();
    keeping(bo).send(Send.text("ops", "next"), HOUR).join();
    try (Line again = cy.start().connect().join()) {
      assertThat(again.await("kept").path("text").asText()).isEqualTo("next");
    }
  }

  @Test
  void allThatWasSavedSurvivesKillsAndReachesAFollowerOnceAndInOrder() throws Exception {
    BlockingQueue<KeptMessage> atBo = follow(bo);
    Keeping sender = keeping(ana);
    List<CompletableFuture<Saved>> sends =
        IntStream.range(0, 3000)
            .mapToObj(i -> sender.send(Send.text("ops", "a secret order " + i), HOUR))
            .toList();
    List<String> ids = sends.stream().map(send -> send.join().id()).toList();
    ana.kill();
    bo.kill();
    ana.start();
    bo.start();
    BlockingQueue<Receipts> receipts = new LinkedBlockingQueue<>();
    var _ = sender.watchReceipts("ops", ids.getLast(), receipts::add);
    while (!receipts.take().waiting().equals(List.of("cy"))) {
      // Bo has yet to sign.
    }
    BlockingQueue<KeptMessage> atCy = follow(cy.start());

    for (String id : ids) {
      assertThat(List.of(atBo.take().id(), atCy.take().id())).containsOnly(id);
    }
    assertThat(receipts.take().stored()).containsExactly("ana", "bo", "cy");
    try (Stream<Path> files = Files.list(cy.state.resolve("store"))) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(file ->
              assertThat(new String(Files.readAllBytes(file), UTF_8))
                  .doesNotContain("secret order"));
    }
  }

  @Test
  void aFileReachesADeviceThatWasAway() throws Exception {
    byte[] map = new byte[3_000_001];
    new Random(1).nextBytes(map);
    Saved saved =
        keeping(ana)
            .sendFile(
                Send.text("ops", "the valley"),
                HOUR,
                "map.pdf",
                new ByteArrayInputStream(map),
                _ -> {});

    KeptMessage message = follow(cy.start()).take();
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    KeptFile file = keeping(cy).getFile("ops", saved.id(), copy, HOUR, _ -> {});

    assertThat(message.file()).contains(file);
    assertThat(file.name()).isEqualTo("map.pdf");
    assertThat(Arrays.mismatch(copy.toByteArray(), map)).isEqualTo(-1);
  }

  private Keeping keeping(Device device) throws IOException {
    clients.add(Client.connect(device.socket, _ -> {}));
    clients.getLast().join("ops").join();
    return clients.getLast().keeping();
  }

  private BlockingQueue<KeptMessage> follow(Device device) throws IOException {
    BlockingQueue<KeptMessage> messages = new LinkedBlockingQueue<>();
    var _ =
        keeping(device)
            .follow(
                "ops",
                "",
                event -> {
                  if (event instanceof KeptEvent.Arrived arrived) {
                    messages.add(arrived.message());
                  }
                });
    return messages;
  }
}
