package harrow.bridge;

import static harrow.bridge.Rig.CONNECT_3;
import static harrow.bridge.Rig.CONNECT_5;
import static harrow.bridge.Rig.hex;
import static harrow.bridge.Rig.packet;
import static harrow.bridge.Rig.string;
import static harrow.bridge.Rig.subscribe;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B2435: the retained messages of a bridge whose heap has 1 MiB. */
class RetainedRoomTest {
  private static final int HEAP_BYTES = 1 << 20;

  @TempDir private Path directory;
  private Rig rig;
  private int stamps;

  @Test
  void payloadsOfManyTimesItsMemoryAreServed() {
    start(directory);
    IntStream.range(0, 200).forEach(n -> stored("g/" + n, large(n)));
    rig.broker.on(new StoreEvent.CaughtUp("g"));

    List<Publication> served = rig.broker.retained(null, "g/#");
    assertThat(served)
        .map(it -> new String(it.body(), UTF_8))
        .isEqualTo(IntStream.range(0, 200).mapToObj(RetainedRoomTest::large).toList());
    assertThat(served.stream().filter(it -> it.content() instanceof Body.InHeap).count() * 60_000)
        .isLessThan(HEAP_BYTES / 4);
    assertThat(rig.connect(CONNECT_3 + subscribe("g/199"))).endsWith(hex(large(199)));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void beyondItsRoomItSaysSoAndServesNoOldValue() {
    start(directory.resolve("missing"));
    rig.broker.on(new StoreEvent.CaughtUp("g"));
    stored("g/x", "old");
    stored("g/0", "1");
    IntStream.range(0, 20).forEach(n -> stored("g/large/" + n, large(n)));
    rig.pass(Mirror.LIVE_WITHIN_MS);
    String heard = rig.connect(CONNECT_3 + subscribe("g/x"));
    stored("g/x", large(0));

    assertThat(heard).endsWith(hex("old"));
    assertThat(rig.heard()).endsWith(hex(large(0)));
    assertThat(rig.connect(CONNECT_3 + subscribe("g/x"))).doesNotContain(hex("old"));
    assertThat(rig.connect(CONNECT_3 + subscribe("$harrow/gaps/g"))).contains(hex("memory"));
    assertThat(rig.connect(CONNECT_5 + "8209 0001 00 0003672f30 00")).contains(hex("harrow-gap"));
    assertThat(rig.log).anyMatch(line -> line.contains("cannot write in"));
  }

  @Test
  void itThenRefusesNewTopicsButFollowsThoseThatItHas() {
    start(directory);
    rig.broker.on(new StoreEvent.CaughtUp("g"));
    fill();

    assertThat(rig.connect(CONNECT_5 + retain("g/new"))).endsWith("400400019700");
    rig.connect(CONNECT_5 + retain("g/0"));
    assertThat(rig.requests).containsExactly("1");
    stored("g/1", "later");
    rig.pass(Mirror.LIVE_WITHIN_MS);
    assertThat(rig.connect(CONNECT_3 + subscribe("g/1"))).endsWith(hex("later"));
  }

  @Test
  @OpenBug(id = "B2779", failsWith = "the second copy")
  void whatItCannotHoldIsStillPassedOnOnlyOnce() {
    start(directory);
    rig.broker.on(new StoreEvent.CaughtUp("g"));
    fill();
    rig.connect(CONNECT_3 + subscribe("g/unheld"));
    Payload text = new Payload.Text("1");
    Value value = new Value("g", "g/unheld", new Stamp("9"), "b", false, text, Optional.empty());
    rig.broker.on(new StoreEvent.Live(Rig.message(Rig.OTHER, text), value));
    assertThat(rig.heard()).isNotEmpty();

    rig.broker.on(new StoreEvent.Changed(value));
    assertThat(rig.heard()).as("the second copy").isEmpty();
  }

  @Test
  void whatIsReplacedOrLeftGivesItsRoomBack() {
    start(directory);
    for (int round = 0; round < 10; round++) {
      rig.broker.on(new StoreEvent.CaughtUp("g"));
      for (int n = 0; n < 3000; n++) {
        stored("g/" + n % 400, n % 7 == 0 ? "" : "1");
        rig.pass(n % 50 == 0 ? Mirror.LIVE_WITHIN_MS : 0);
      }
      rig.loseTheNode();
      rig.regainTheNode();
    }
    assertThat(rig.log).noneMatch(line -> line.contains("memory"));
  }

  @Test
  void theFileReusesThePlacesOfPayloadsThatNobodyHolds() throws IOException {
    BodyFile file = new BodyFile(directory);
    Body first = file.add(large(0).getBytes(UTF_8));
    for (int n = 0; n < 4000; n++) {
      file.release(file.add(new byte[60_000]));
    }
    assertThat(file.sizeBytes()).isLessThan(80 << 20);
    assertThat(new String(first.bytes(), UTF_8)).isEqualTo(large(0));
  }

  private void start(Path temporary) {
    rig = new Rig(0, new RetainedRoom(HEAP_BYTES, temporary));
    rig.say(CONNECT_3 + subscribe("g"));
  }

  private void fill() {
    IntStream.range(0, 3000).forEach(n -> stored("g/" + n, "1"));
    rig.pass(Mirror.LIVE_WITHIN_MS);
  }

  private static String retain(String topic) {
    return packet("33", string(topic) + "0001 00" + hex("1"));
  }

  private static String large(int number) {
    return "%06d".formatted(number).repeat(10_000);
  }

  private void stored(String topic, String text) {
    Stamp stamp = new Stamp("%09d".formatted(++stamps));
    Payload payload = new Payload.Text(text);
    rig.broker.on(
        new StoreEvent.Changed(
            new Value("g", topic, stamp, "b", text.isEmpty(), payload, Optional.empty())));
  }
}
