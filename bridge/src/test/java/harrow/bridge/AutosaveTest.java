package harrow.bridge;

import static harrow.bridge.Rig.ACCEPTED;
import static harrow.bridge.Rig.FOR_A_MINUTE;
import static harrow.bridge.Rig.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.StoreEvent;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that outlast the bridge. */
class AutosaveTest {
  private static final long START_MS = 1_000_000;

  @TempDir private Path state;
  @AutoClose private SessionFiles files;
  private boolean chosen = true;
  private Map<String, String> outside = Map.of();
  private Rig rig;
  private Autosave autosave;

  @BeforeEach
  void start() throws IOException {
    restartAt(START_MS, START_MS);
  }

  /** It is told that the session is new, since it has missed what came while no bridge ran. */
  @Test
  void aClientGetsWhatItWasOwedBeforeACrashAndWhatHasComeSince() throws IOException {
    rig.say(STORED + "8206 0001 000167 01");
    rig.deliver("1");
    rig.deliver("2");
    autosave.tick();
    rig.say("40020001 e000");
    rig.deliver("3");
    for (int second = 0; second < 2; second++) {
      autosave.tick();
      rig.pass(1000);
    }

    start();
    rig.deliver("4");

    assertThat(rig.joined).containsExactly("g");
    assertThat(rig.say(STORED))
        .isEqualTo(ACCEPTED + "3206000167000132" + "3206000167000233" + "3206000167000334");
  }

  @Test
  void aQos2MessageThatItHasReceivedIsReleasedAndNotSentAgain() throws IOException {
    rig.say(STORED + "8206 0001 000167 02");
    rig.deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"qos\":2}");
    rig.deliver("{\"mqtt\":\"g\",\"data\":\"/wo=\",\"qos\":2}");
    rig.say("50020001");
    stop();

    start();

    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "62020001" + "3c070001670002ff0a");
  }

  /**
   * The last three follow a restart of the machine, and in the very last its clock has gone back.
   */
  @ParameterizedTest
  @CsvSource({
    "1006000, 1006000, 0200000003",
    "1009000, 1009000, ''",
    "2000, 1006000, 0200000003",
    "2000, 1009000, ''",
    "2000, 2000, ''"
  })
  void aMessageAgesWhileTheBridgeIsDown(long uptimeMs, long wallMs, String expiry)
      throws IOException {
    rig.say(FOR_A_MINUTE + "8207 0001 00 000167 01" + "e000");
    rig.deliver("{\"mqtt\":\"g\",\"text\":\"open\",\"expiry_s\":9}");
    rig.deliver("lasting");
    stop();

    restartAt(uptimeMs, wallMs);

    String heard = rig.say(FOR_A_MINUTE);
    assertThat(heard).contains(expiry, Rig.hex("rejoin")).endsWith(Rig.hex("lasting"));
    assertThat(heard.contains(Rig.hex("open"))).isEqualTo(!expiry.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"e000, 59999, 1", "e000, 60000, 0", "'', 600000, 1"})
  void soDoesTheSessionOfAClientThatWasAway(String disconnect, long downMs, int left)
      throws IOException {
    rig.say(FOR_A_MINUTE + disconnect);
    stop();

    restartAt(START_MS + downMs, START_MS + downMs);
    stop();

    assertThat(rig.broker.sessions().all()).hasSize(left);
    assertThat(filesEndingIn(".json")).hasSize(left);
  }

  @Test
  void aClientThatShunsItsOwnMessagesHearsNoneAfterARestart() throws IOException {
    rig.say(FOR_A_MINUTE + "8207 0001 00 000167 05" + "3207 000167 0001 00 31");
    Payload own = rig.sent.getFirst().payload();
    stop();

    start();
    rig.broker.on(Rig.message(Rig.OTHER, own));
    assertThat(rig.say(FOR_A_MINUTE)).doesNotContain("000167");
  }

  @Test
  void aValueThatWasClearedMeanwhileIsClearedForIt() throws IOException {
    rig.say(STORED + "8206 0001 000167 01");
    rig.broker.on(MissedTest.value("g", "1", "on"));
    rig.broker.on(new StoreEvent.CaughtUp("g"));
    rig.say("40020001");
    stop();

    start();
    rig.broker.on(MissedTest.value("g", "2", ""));
    rig.broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "32050001670001");
  }

  @Test
  void aGroupThatTheDeviceHasLeftIsNotJoinedAgain() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    stop();
    rig.broker.on(new Event.Left("g", "resigned", true));
    stop();

    start();
    assertThat(rig.joined).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void aSessionOfAnEarlierVersionOpens(int version) throws IOException {
    rig.say(STORED);
    stop();
    try (var old = getClass().getResourceAsStream("/session-of-version-" + version + ".json")) {
      Files.write(filesEndingIn(".json").getFirst(), old.readAllBytes());
    }

    start();
    rig.deliver("2");
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "3206000167000131" + "3206000167000232");
  }

  @Test
  void keptMessagesBeyondItsRoomWaitOnTheNodesDisk() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    List<KeptMessage> messages = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      Payload text = new Payload.Text("%-50000s".formatted("<" + i + ">"));
      messages.add(Rig.kept("b." + i, text, true, Duration.ofHours(1)));
      rig.broker.on(new KeptEvent.Arrived(messages.getLast(), ""));
    }
    stop();

    start();
    rig.disk.addAll(messages);
    assertThat(rig.readAll(500, _ -> {})).containsSubsequence(Rig.numbers(500));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aPlainMessageWaitsBehindThem(boolean restart) throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    List<KeptMessage> messages = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      String text = "%-50000s".formatted("<" + i + ">");
      if (i % 50 == 49) {
        rig.deliver(text.strip());
      } else {
        messages.add(Rig.kept("b." + i, new Payload.Text(text), true, Duration.ofHours(1)));
        rig.broker.on(new KeptEvent.Arrived(messages.getLast(), ""));
      }
    }
    if (restart) {
      stop();
      start();
    }

    rig.disk.addAll(messages);
    assertThat(rig.readAll(500, _ -> {})).containsSubsequence(Rig.numbers(500));
  }

  @Test
  void oneThatAFullDiskLacksIsSoughtAgain() throws IOException {
    chosen = false;
    start();
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    live("order", true);
    stop();
    start();
    rig.broker.onFollowed(new KeptEvent.Failed("g", "the disk is full"));
    rig.pass(1000);
    rig.broker.onFollowed(new KeptEvent.UpToDate("g", "1"));
    rig.pass(60_000);

    rig.disk.add(kept("order", true));
    rig.pass(60_000);
    rig.pass(60_000);
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "320a0001670001" + Rig.hex("order"));
  }

  /** B2851. No failure is told, as when the disk was restored, or made room before the start. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void andSoIsOneThatTheNodeFetchesLongAfterARestart(int restarts) throws IOException {
    chosen = false;
    start();
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    live("1", true);
    for (int restart = 0; restart < restarts; restart++) {
      stop();
      start();
      rig.broker.onFollowed(new KeptEvent.UpToDate("g", "0"));
      rig.pass(1000);
      rig.pass(60_000);
    }

    for (String text : List.of("1", "2")) {
      rig.disk.add(kept(text, true));
      fromDisk(text);
    }
    rig.pass(1000);

    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "3206000167000131" + "3206000167000232");
  }

  /** The library would not tell it again, since it has told its live copy. */
  @Test
  void evenIfTheFollowerHadToldItAheadOfAFullDisk() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0+b.1-1"));
    stop();

    start();

    assertThat(rig.followed).isEqualTo(Map.of("g", "0"));
    assertThat(rig.broker.cursors().isFirst("b.1")).isFalse();
  }

  @Test
  void aGroupThatAWildcardCameToCoverIsJoinedAgain() throws IOException {
    rig.say(STORED + "8206 0001 000123 01" + "e000");
    stop();
    rig.connect(Rig.ANONYMOUS + Rig.subscribe("g2"));
    stop();

    start();
    assertThat(rig.joined).containsExactly("g2");
  }

  @Test
  void aPayloadThatManySessionsHoldIsSavedOnce() throws IOException {
    for (int i = 0; i < 20; i++) {
      String connect = Rig.packet("10", "00044d515454 04 00 0000" + Rig.string("c" + i));
      rig.connect(connect + "8206 0001 000167 01" + "e000");
    }
    rig.deliver("x".repeat(50_000));
    rig.connect(STORED + "e000");
    stop();
    assertThat(filesEndingIn("").stream().mapToLong(file -> file.toFile().length()).sum())
        .as("the bytes saved")
        .isLessThan(4 * 50_000);

    for (int i = 0; i < 20; i++) {
      start();
      String connect = Rig.packet("10", "00044d515454 04 00 0000" + Rig.string("c" + i));
      assertThat(rig.say(connect)).endsWith(Rig.hex("x".repeat(50_000)));
      rig.say("40020001 e000");
      stop();
    }
    assertThat(filesEndingIn(".payloads")).isEmpty();
  }

  /** The node is told that the first bridge has had the message, so it gives the second nothing. */
  @Test
  void withoutStateAKeptMessageOutlastsTwoRestartsAndNoPayloadIsWritten() throws IOException {
    chosen = false;
    start();
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.deliver("plain");
    live("order", true);

    for (int restart = 0; restart < 2; restart++) {
      stop();
      assertThat(filesEndingIn(".json").getFirst()).content().contains("\"messages\":[]");
      start();
      rig.disk.add(kept("order", true));
      rig.pass(1000);
    }

    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "320a0001670001" + Rig.hex("order"));
  }

  @Test
  void andSoDoMoreThanCanBePostponed() throws IOException {
    chosen = false;
    start();
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    for (int i = 0; i < 115_000; i++) {
      rig.broker.on(new KeptEvent.Arrived(kept("m" + i, true), ""));
    }
    stop();

    start();
    assertThat(rig.broker.sessions().all().getFirst().postponed.of("g").size()).isEqualTo(115_000);
  }

  @Test
  void andSoDoesAClearing() throws IOException {
    chosen = false;
    start();
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.broker
        .sessions()
        .offer(new Publication("g", new byte[0], 1, true, MqttProperties.NO_PROPERTIES, ""));
    stop();

    start();
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "32050001670001");
  }

  @Test
  void aSessionUndoesNoLeaveThatWasMadeWhileTheBridgeWasDown() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0"));
    stop();

    outside = Map.of("g", "this device has left g");
    start();

    assertThat(rig.joined).isEmpty();
    assertThat(rig.followed).isEmpty();

    stop();
    start();
    rig.connect(STORED + "e000");
    assertThat(rig.connect(STORED)).as("it goes on missing messages").isEqualTo(ACCEPTED);
  }

  @Test
  void aGroupIsJoinedThoughItsNodeHasForgottenThatItBelongs() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    stop();
    outside = Map.of("g", "this device does not belong to g");
    start();

    assertThat(rig.joined).as("after an emptied disk").contains("g");
  }

  @Test
  void aCleanStartDeletesTheFile() throws IOException {
    rig.say(STORED);
    stop();
    assertThat(filesEndingIn(".json")).hasSize(1);

    rig.connect(Rig.CONNECT_3);
    stop();

    assertThat(filesEndingIn(".json")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({".json, \"qos\":1, \"qos\":2", "cursors, e-1, e-9"})
  void aFileWithAChangedByteIsNotBelieved(String name, String sound, String damaged)
      throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "e-1"));
    stop();
    Path file = filesEndingIn(name).getFirst();
    Files.writeString(file, Files.readString(file).replace(sound, damaged));

    start();

    assertThat(rig.log).anyMatch(line -> line.contains(name) && line.contains("checksum"));
    assertThat(rig.followed).doesNotContainValue("e-9");
  }

  @Test
  void aDamagedFileIsNamedAndSetAside() throws IOException {
    rig.say(STORED);
    stop();
    Path file = filesEndingIn(".json").getFirst();
    Files.writeString(file, Files.readString(file).substring(0, 30));

    start();

    assertThat(rig.log).singleElement().asString().contains(file + ".unreadable");
    assertThat(filesEndingIn(".unreadable")).hasSize(1);
  }

  @Test
  void aDiskThatFailsIsLoggedOnceAndTriedAgain() throws IOException {
    Path obstacle = Files.createDirectory(state.resolve("mqtt-sessions/draft"));
    rig.say(STORED);
    stop();
    stop();
    assertThat(rig.log).singleElement().asString().startsWith("sessions cannot be saved");

    Files.delete(obstacle);
    stop();

    assertThat(filesEndingIn(".json")).hasSize(1);
  }

  @Test
  void keptMessagesThatCameAfterTheLastSaveAreFetchedAgain() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    fromDisk("0");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0"));
    live("1", true);
    fromDisk("1");
    stop();
    live("2", true);
    fromDisk("2");

    start();
    assertThat(rig.followed).isEqualTo(Map.of("g", "1"));
    fromDisk("2");
    fromDisk("3");
    rig.broker.on(new KeptEvent.Arrived(kept("3", true), "3"));
    live("3", true);

    assertThat(rig.say(STORED))
        .isEqualTo(ACCEPTED + "3206000167000131" + "3206000167000232" + "3206000167000333");
  }

  /** The follower is still skipping what the node held, so there is no cursor to save. */
  @Test
  void aKeptMessageIsAcknowledgedOnlyOnceItsSessionsAreSaved() throws IOException {
    List<String> acknowledged = new ArrayList<>();
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    stop();
    Path obstacle = Files.createDirectory(state.resolve("mqtt-sessions/draft"));

    rig.broker.on(new KeptEvent.Arrived(kept("1", true), "1"), () -> acknowledged.add("1"));
    stop();
    assertThat(acknowledged).isEmpty();

    Files.delete(obstacle);
    stop();
    assertThat(acknowledged).containsExactly("1");
  }

  /** The follower had skipped it, and the bridge was killed just as the node told of it. */
  @Test
  void whatWasNeverAcknowledgedIsPassedOnThoughTheSavedCursorIsBeyondIt() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    fromDisk("1");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "1"));
    stop();

    start();
    rig.broker.on(new KeptEvent.Arrived(kept("1", true), "1"));
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "3206000167000131");
  }

  /** B2621. The follower was behind, or the node had not read the last acknowledgements. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasPassedOnBeforeAStopIsNotPassedOnAgain(boolean wasFollowed) throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0"));
    stop();
    live("1", true);
    if (wasFollowed) {
      fromDisk("1");
    }
    stop();
    start();
    stop();

    start();
    rig.broker.on(new KeptEvent.Arrived(kept("1", true), "1"));
    fromDisk("1");
    fromDisk("2");

    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "3206000167000131" + "3206000167000232");
  }

  @Test
  void aDamagedListOfWhatWasPassedOnIsNamedAndLosesNothing() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0"));
    live("1", true);
    stop();
    Path file = state.resolve("mqtt-sessions/passed-on");
    Files.writeString(file, Files.readString(file).replace("b.1-1", "b.1-9"));

    start();
    fromDisk("2");

    assertThat(rig.log).singleElement().asString().contains(file + " cannot be read");
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "3206000167000131" + "3206000167000232");
  }

  @Test
  void anIdThatIsNotProvedSilencesNothing() {
    rig.say(STORED + "8206 0001 000167 01");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0"));
    live("1", false);
    fromDisk("1");

    assertThat(rig.heard()).isEqualTo("3206000167000131" + "3206000167000231");
  }

  @Test
  void aGroupThatNoStoredSessionNeededIsNotReplayed() throws IOException {
    rig.say(Rig.CONNECT_3 + "8206 0001 000167 01");
    rig.broker.cursors().on(new KeptEvent.UpToDate("g", "0"));
    stop();

    start();
    rig.say(STORED + "8206 0001 000167 01");
    fromDisk("1");

    assertThat(rig.heard()).isEmpty();
  }

  @Test
  void damagedCursorsAreNamedAndCostNoSession() throws IOException {
    rig.say(STORED + "8206 0001 000167 01" + "e000");
    rig.deliver("1");
    stop();
    Path file = Files.writeString(state.resolve("mqtt-sessions/cursors"), "{\"version\":1,");

    start();

    assertThat(rig.log).singleElement().asString().contains(file + " cannot be read");
    assertThat(rig.say(STORED)).isEqualTo(ACCEPTED + "3206000167000131");
  }

  /** Its text is also its cursor. */
  private void fromDisk(String text) {
    rig.broker.cursors().on(new KeptEvent.Arrived(kept(text, true), text));
  }

  private void live(String text, boolean proved) {
    rig.broker.on(
        new KeptEvent.Live(Rig.message(Rig.OTHER, new Payload.Text(text)), kept(text, proved)));
  }

  private static KeptMessage kept(String text, boolean proved) {
    return Rig.kept("b." + text, new Payload.Text(text), proved, Duration.ofHours(1));
  }

  private void stop() {
    autosave.flush();
  }

  private void restartAt(long uptimeMs, long wallMs) throws IOException {
    if (files != null) {
      files.close();
    }
    files = new SessionFiles(new StatePlace(state, chosen));
    rig = new Rig();
    rig.nowMs = uptimeMs;
    rig.outside.putAll(outside);
    autosave = new Autosave(rig.broker, files, Runnable::run, () -> wallMs);
    autosave.restore();
  }

  private List<Path> filesEndingIn(String suffix) throws IOException {
    try (Stream<Path> all = Files.walk(state)) {
      return all.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
