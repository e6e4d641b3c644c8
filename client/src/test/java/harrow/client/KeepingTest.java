package harrow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the node's side of a real socket, for a client that takes kept messages. */
@Timeout(60)
class KeepingTest extends PlayedNode {
  private final BlockingQueue<KeptEvent> events = new LinkedBlockingQueue<>();
  private final BlockingQueue<Event> others = new LinkedBlockingQueue<>();
  private String followRef = "";

  @BeforeEach
  void connect(@TempDir Path dir) throws Exception {
    connect(dir, others::add);
  }

  @Test
  void onlyWhatTheListenerHasHandledIsAcknowledgedEvenIfItClosesTheClient() throws Exception {
    client
        .keeping()
        .listen(
            "g",
            "crew",
            event -> {
              if (idOf(event).equals("b.f.1")) {
                throw new IllegalStateException("this listener is meant to fail");
              }
              client.close();
            });
    var _ = client.join("g");
    assertThat(request().path("consumer").asText()).isEqualTo("crew");
    say(message("kept", 1) + "\n" + message("kept", 2) + "\n" + message("kept", 3));

    assertThat(request().toString()).contains("\"ack\"", "crew", "b.f.2");
    assertThat(requests.readLine()).isNull();
  }

  @Test
  void aTokenIsNotGivenToANodeThatMayIgnoreIt() {
    assertThat(client.keeping().send(Send.text("g", "go").once("17"), Duration.ofHours(1)))
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableThat()
        .withMessageContaining("too old");
  }

  @Test
  void aRepeatAfterTheNodesCrashIsDroppedAndAcknowledgedAgain() throws Exception {
    client.keeping().listen("g", events::add);
    say(message("message", 1));
    request();
    node.close();
    accept();
    say(message("kept", 1));

    assertThat(request().path("id").asText()).isEqualTo("b.f.1");
    assertThat(told()).containsExactly("b.f.1");
  }

  @Test
  void aJoinSaysHowFarThisClientHasBeenTold() throws Exception {
    client.keeping().listen("g", events::add);
    say("{'event':'kept_through','group':'g','cursor':'e-7'}");
    assertThat(told()).isEmpty();
    var _ = client.join("g");

    assertThat(request().path("after").asText()).isEqualTo("e-7");
  }

  @Test
  void uploadsShareOneWindow() throws Exception {
    List<Thread> uploaders = new ArrayList<>();
    for (int file = 0; file < 2; file++) {
      var bytes = new ByteArrayInputStream(new byte[4 << 20]);
      uploaders.add(
          Thread.ofPlatform()
              .daemon()
              .start(
                  new FutureTask<>(() ->
                      client
                          .keeping()
                          .sendFile(
                              Send.text("g", ""), Duration.ofHours(1), "map", bytes, _ -> {}))));
      for (int piece = 0; file == 0 && piece < 32; piece++) {
        assertThat(request().path("op").asText()).isEqualTo("upload");
      }
    }
    while (uploaders.getLast().getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    var _ = client.status();

    assertThat(request().path("op").asText()).isEqualTo("status");
  }

  @Test
  void aFollowerWaitsForTheDisksOrder() throws Exception {
    follow("");
    say(message("message", 2));
    say(message("message", 1));
    logged(1);
    logged(2);

    assertThat(told()).containsExactly("b.f.1", "b.f.2");
  }

  @Test
  void aFollowerGetsTheLiveCopiesWhileTheDiskFailsAndNoSecondOnes() throws Exception {
    follow("");
    say(message("message", 1));
    answer("'event':'keeping_failed','reason':'full'");
    say(message("message", 2));
    assertThat(told()).containsExactly("b.f.1", "b.f.2");

    logged(1);
    logged(2);
    logged(3);
    assertThat(told()).containsExactly("b.f.3");
  }

  @Test
  void itsCursorKeepsALaterRunFromRepeatingThem() throws Exception {
    Subscription first = follow("");
    say(message("message", 2));
    answer("'event':'live_only','id':'b.f.2'");
    String cursor = ((KeptEvent.Arrived) events.take()).cursor();
    first.close();
    request();
    follow(cursor);
    logged(1);
    logged(2);

    assertThat(told()).containsExactly("b.f.1");
  }

  @Test
  void aLiveCopyIsToldIfItsAuthorIsGoneAndTheNodeHasNone() throws Exception {
    follow("");
    say(message("message", 1));
    answer("'event':'log_end','cursor':'e-0'");
    say(
        "{'event':'error','ref':%s,'reason':'this node holds no message b.f.1'}"
            .formatted(request().get("ref")));

    assertThat(told()).containsExactly("b.f.1");
  }

  @Test
  void aLiveCopyThatHasExpiredOnTheDiskStillComesBeforeItsAuthorsNext() throws Exception {
    follow("");
    say(message("message", 1));
    say(message("message", 2));
    answer("'event':'gap','reason':'expired','devices':['b'],'cursor':'e-1'");
    logged(2);
    assertThat(told()).containsExactly("b.f.1", "b.f.2");
  }

  @Test
  void soDoesOneThatTheDiskPassesOverWithoutAWord() throws Exception {
    var _ = follow("");
    answer("'event':'log_end'");
    say(message("message", 1));
    logged(2);

    assertThat(told()).containsExactly("b.f.1", "b.f.2");
  }

  @Test
  void oneThatTheNodeLacksWaitsForThoseBeforeIt() throws Exception {
    var _ = follow("");
    answer("'event':'log_end'");
    say("{'group':'g','expires_ms':60000," + fields("message", 1) + "}");
    say(message("message", 2));
    answer("'event':'gap','devices':['b']");
    lack("b.f.2");
    assertThat(told()).isEmpty();

    logged(1);
    assertThat(told()).containsExactly("b.f.1", "b.f.2");
  }

  @Test
  void oneThatItLacksSinceItWasReplacedOvertakesNothing() throws Exception {
    var _ = follow("");
    answer("'event':'log_end'");
    say("{'group':'g','key':'k','order':2," + fields("message", 2) + "}");
    say("{'group':'g','key':'k','order':3,'expires_ms':60000," + fields("message", 3) + "}");
    answer("'event':'gap','devices':['b']");
    lack("b.f.2");
    logged(1);
    answer("'key':'k','order':3," + fields("logged", 3));

    assertThat(told()).containsExactly("b.f.1", "b.f.3");
  }

  private void lack(String id) throws IOException {
    JsonNode question = request();
    while (!question.path("id").asText().equals(id)) {
      question = request();
    }
    say(
        "{'event':'error','ref':%s,'reason':'this node holds no message so'}"
            .formatted(question.get("ref")));
  }

  @Test
  void programsThatDifferHaveDifferentConsumers() {
    assertThat(
            List.of(
                nameOf("/Relief Tools/a.jar", "/Relief Tools/a.jar"),
                nameOf("/Relief Tools/b.jar", "/Relief Tools/b.jar"),
                nameOf("/opt/b.jar", "/opt/b.jar"),
                nameOf("Main", "/opt/a"),
                nameOf("Main", "/opt/b"),
                nameOf("Other", "/opt/b")))
        .doesNotHaveDuplicates();
    assertThat(nameOf("a.jar --fast", "a.jar")).isEqualTo(nameOf("./a.jar", "./a.jar"));
  }

  private static String nameOf(String command, String classPath) {
    Properties before = (Properties) System.getProperties().clone();
    try {
      System.setProperty("sun.java.command", command);
      System.setProperty("java.class.path", classPath);
      return KeptConsumer.programName();
    } finally {
      System.setProperties(before);
    }
  }

  @Test
  void aCursorNamesWhatWasToldLiveOfManyFeeds() throws Exception {
    Subscription first = follow("");
    answer("'event':'keeping_failed','reason':'full'");
    events.take();
    String cursor = "";
    for (int feed = 0; feed < 100; feed++) {
      say(message("message", 1).replace("b.f.", "b.f" + feed + "."));
      cursor = ((KeptEvent.Arrived) events.take()).cursor();
    }
    first.close();
    request();
    follow(cursor);
    for (int feed = 0; feed < 100; feed++) {
      answer(fields("logged", 1).replace("b.f.", "b.f" + feed + "."));
    }
    assertThat(told()).isEmpty();
  }

  @Test
  void aWatchThatTheNodeEndsSaysWhy() throws Exception {
    Subscription watch = client.keeping().watchReceipts("g", "b.f.1", _ -> {});
    say("{'event':'error','ref':%s,'reason':'it has expired'}".formatted(request().get("ref")));

    assertThatThrownBy(watch.ended()::get).hasMessageContaining("it has expired");
  }

  @Test
  void aKeyedMessageThatItsReplacementHasOvertakenIsNotTold() throws Exception {
    client.keeping().listen("g", events::add);
    say("{'group':'g','key':'k','order':2," + fields("message", 2) + "}");
    say("{'group':'g','key':'k','order':1," + fields("message", 1) + "}");
    say("{'group':'g','key':'other','order':0," + fields("message", 3) + "}");

    assertThat(told()).containsExactly("b.f.2", "b.f.3");
  }

  @Test
  void liveCopiesKeepTheirAuthorsOrderThoughItsClockWasSetBack() throws Exception {
    var _ = follow("");
    say("{'group':'g','sent_ms':9000,'order':1," + fields("message", 1) + "}");
    say("{'group':'g','sent_ms':1000,'order':2," + fields("message", 2) + "}");
    answer("'event':'keeping_failed'");

    assertThat(told()).containsExactly("b.f.1", "b.f.2");
  }

  @Test
  void aFollowerIsToldOfAKeyedMessageThoughAnUntoldLiveCopyIsAhead() throws Exception {
    var _ = follow("");
    say("{'group':'g','key':'k','order':2," + fields("message", 2) + "}");
    answer("'key':'k','order':1," + fields("logged", 1));

    assertThat(told()).containsExactly("b.f.1");
  }

  private Subscription follow(String after) throws IOException {
    Subscription subscription = client.keeping().follow("g", after, events::add);
    followRef = request().path("ref").asText();
    return subscription;
  }

  /** The ids that have been told since the last call, once the client has read all. */
  private List<String> told() throws Exception {
    say("{'event':'rekeying','group':'g'}");
    while (!(others.take() instanceof Event.Rekeying)) {
      // Those of the connection come first.
    }
    List<KeptEvent> taken = new ArrayList<>();
    events.drainTo(taken);
    return taken.stream().map(KeepingTest::idOf).filter(id -> !id.isEmpty()).toList();
  }

  private static String idOf(KeptEvent event) {
    return switch (event) {
      case KeptEvent.Arrived arrived -> arrived.message().id();
      case KeptEvent.Live live -> live.message().id();
      default -> "";
    };
  }

  private static String message(String event, int number) {
    return "{'group':'g'," + fields(event, number) + "}";
  }

  private static String fields(String event, int number) {
    return "'event':'%s','from':'b/1','proved':true,'text':'x','id':'b.f.%d','cursor':'e-%d'"
        .formatted(event, number, number);
  }

  private void logged(int number) throws IOException {
    answer(fields("logged", number));
  }

  private void answer(String fields) throws IOException {
    say("{'group':'g','ref':'%s',%s}".formatted(followRef, fields));
  }
}
