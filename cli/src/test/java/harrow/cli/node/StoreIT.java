package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.cli.node.Machine.Device;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Stored;
import harrow.client.Value;
import harrow.client.Will;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values and wills on real nodes, through the Java library. */
@Timeout(120)
class StoreIT {
  private static final Will OFFLINE = Will.of(new Payload.Text("offline")).at("truck");

  private final List<Mirror> mirrors = new ArrayList<>();
  private Machine machine;
  private Device ana;
  private Device bo;

  @BeforeEach
  void enrol(@TempDir Path directory) throws IOException {
    machine = new Machine(directory);
    ana = machine.device("ana");
    bo = machine.device("bo").with("peer", ana.listen);
    ana.with("peer", bo.listen);
  }

  @AfterEach
  void stop() {
    mirrors.forEach(Mirror::close);
    machine.close();
  }

  @Test
  void everyAcknowledgedValueSurvivesKillsUnderLoadAndRefillsAnEmptiedDisk() throws Exception {
    Mirror writer = at(ana.start());
    at(bo.start()).withMembers(2);
    Map<String, Stamp> acknowledged = new ConcurrentHashMap<>();
    for (int i = 0; i < 6000; i++) {
      String key = "k" + i;
      var _ =
          writer
              .store
              .put(Mirror.of(key, "a secret reading"))
              .thenAccept(stored -> acknowledged.put(key, stored.stamp()));
    }
    writer.until(() -> acknowledged.size() >= 1500);
    ana.kill();
    bo.kill();
    machine.run("", "rm", "-r", bo.state.toString());

    Mirror atAna = at(ana.start()).caughtUp();
    acknowledged.forEach(
        (key, stamp) -> assertThat(atAna.values.get(key).stamp()).isEqualTo(stamp));
    at(bo.start()).comesToHold(atAna.texts());

    try (Stream<Path> files = Files.list(ana.state.resolve("store"))) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(file -> {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
            assertThat(new String(Files.readAllBytes(file), UTF_8))
                .doesNotContain("secret reading");
          });
    }
  }

  @Test
  void aNodeThatOnlyWatchesAndSendsMakesNoFileAndLoadsNoDatabase() throws Exception {
    Mirror watcher = at(ana.start());
    at(bo.start()).withMembers(2).caughtUp();
    watcher.withMembers(2).caughtUp().client.send(Send.text("ops", "plain")).join();
    Path maps = Path.of("/proc", Long.toString(ana.process.pid()), "maps");

    assertThat(ana.state.resolve("store")).doesNotExist();
    assertThat(maps).content().doesNotContain("sqlite");
    watcher.put(Mirror.of("k", "v"));
    assertThat(maps).content().contains("/lib/libsqlitejdbc.so");
  }

  @Test
  void putsAndSendsKeepTheirOrderAndARepeatKeepsItsStamp() throws Exception {
    Mirror writer = at(ana.start());
    Mirror reader = at(bo.start()).withMembers(2);
    writer.withMembers(2);
    List<String> texts = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
    for (String text : texts) {
      var _ =
          text.hashCode() % 3 == 0
              ? writer.store.put(Mirror.of("k", text))
              : writer.client.send(Send.text("ops", text));
    }
    assertThat(reader.until(() -> reader.delivered().size() == 200).delivered()).isEqualTo(texts);

    Put first = Mirror.of("k", "first");
    Stored unsent = writer.store.put(first.onlyInView("none")).join();
    assertThat(unsent.outcome().join()).isInstanceOf(Outcome.Unknown.class);
    reader.comesToHold(Map.of("k", "first"));
    writer.put(Mirror.of("k", "second"));
    assertThat(writer.put(first.again(unsent.stamp())).stamp()).isEqualTo(unsent.stamp());
    reader
        .until(() -> reader.delivered().getLast().equals("first"))
        .comesToHold(Map.of("k", "second"));
    assertThatThrownBy(() -> writer.put(Mirror.of("k", "other").again(unsent.stamp())))
        .hasMessageContaining("not the stamp");
    writer.put(Mirror.of("k", "x".repeat(64_399)));
    assertThatThrownBy(() -> writer.put(Mirror.of("k", "x".repeat(64_400))))
        .hasMessageContaining("64401 bytes");
  }

  @Test
  void theLoserOfTwoValuesThatWerePutApartIsToldAsAConflict() throws Exception {
    at(ana.start()).put(Mirror.of("road", "mined"));
    ana.kill();
    Mirror watcher = at(bo.start());
    Stamp winner = watcher.put(Mirror.of("road", "open")).stamp();
    at(ana.start()).withMembers(2);

    watcher.until(() -> !watcher.all(StoreEvent.Conflict.class).isEmpty());
    StoreEvent.Conflict conflict = watcher.all(StoreEvent.Conflict.class).getFirst();
    assertThat(conflict.winner()).isEqualTo(winner);
    assertThat(conflict.loser().payload()).isEqualTo(new Payload.Text("mined"));
    String socket = bo.socket.toString();
    assertThat(machine.run("", machine.launcher, "values", "ops", "--socket", socket))
        .isEqualTo(new Machine.Ended(0, "bo: road = open\n  conflict from ana: road = mined\n"));
    assertThat(
            machine
                .run("", machine.launcher, "values", "ops", "--json", "--socket", socket)
                .output())
        .containsPattern(
            "\"event\":\"conflict\".*\"text\":\"mined\",\"winner\":\"" + winner.text());
  }

  @Test
  void aClearedKeyStaysClearedWhenAnOldDiskComesBack() throws Exception {
    Mirror writer = at(ana.start());
    at(bo.start()).withMembers(2).put(Mirror.of("gate", "open"));
    bo.kill();
    writer.withMembers(1).put(Mirror.of("gate", "").clearing());
    writer.put(Mirror.of("road", "clear"));
    ana.kill();

    Mirror stale = at(bo.start()).comesToHold(Map.of("gate", "open"));
    Mirror fresh = at(ana.start());
    stale.comesToHold(Map.of("road", "clear"));
    fresh.withMembers(2).caughtUp().comesToHold(Map.of("road", "clear"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "resign", "stop", "kill"})
  void aWillFiresHoweverItsOwnerEnds(String end) throws Exception {
    Mirror owner = at(ana.start());
    Mirror witness = at(bo.start()).withMembers(2);
    var _ = owner.withMembers(2).store.claim("ops", "truck", OFFLINE);
    var _ = owner.store.claim("ops", "radio", Will.of(new Payload.Text("radio lost")));
    var _ = owner.store.claim("ops", "polite", Will.of(new Payload.Text("never")));
    var _ = owner.store.release("ops", "polite", false);
    owner.put(Mirror.of("truck", "online").claimedBy("truck"));

    switch (end) {
      case "client" -> owner.close();
      case "resign" -> owner.client.resign("ops").join();
      case "stop" -> ana.process.destroy();
      default -> {
        ana.kill();
        owner.close();
        ana.start();
      }
    }
    witness.comesToHold(Map.of("truck", "offline")).withMembers(1);
    assertThat(witness.delivered()).containsExactlyInAnyOrder("online", "offline", "radio lost");
    if (!end.equals("stop")) {
      assertThat(witness.values.get("truck").presumed()).isEqualTo(end.equals("kill"));
      assertThat(witness.all(Event.Message.class))
          .map(Event.Message::presumed)
          .containsExactly(end.equals("kill"));
    }
  }

  @Test
  void aPutThatWasStoredIsNeverCalledRefused() throws Exception {
    Mirror writer = at(ana.start());
    writer.put(Mirror.of("first", "v"));
    var puts =
        IntStream.range(0, 200).mapToObj(i -> writer.store.put(Mirror.of("k" + i, "v"))).toList();
    writer.client.resign("ops").join();
    for (var put : puts) {
      if (put.exceptionally(_ -> null).join() instanceof Stored stored) {
        assertThat(stored.outcome().join()).isNotInstanceOf(Outcome.Refused.class);
      }
    }
  }

  /** The dead member keeps the node's leave open while the next client joins. */
  @Test
  void aWatcherIsNotCaughtUpByAMembershipThatIsEnding() throws Exception {
    Mirror first = at(ana.start());
    at(bo.start()).withMembers(2).put(Mirror.of("k", "v"));
    first.withMembers(2).caughtUp();
    bo.kill();
    var _ = first.client.leave("ops");
    first.client.status().join();

    assertThat(List.copyOf(at(ana).caughtUp().heard))
        .filteredOn(each -> each instanceof Event.View || each instanceof StoreEvent.CaughtUp)
        .first()
        .isInstanceOf(Event.View.class);
  }

  @Test
  void aDeadMachinesWillsDoNotGoOverLaterConnections() throws Exception {
    Mirror owner = at(ana.start());
    Mirror next = at(bo.start()).withMembers(2);
    var _ = owner.withMembers(2).store.claim("ops", "truck", OFFLINE);
    var _ = owner.store.claim("ops", "radio", Will.of(new Payload.Text("radio lost")));
    owner.store.claim("ops", "mule", Will.of(new Payload.Text("mule lost"))).join();
    ana.kill();
    owner.close();
    var _ = next.withMembers(1).store.claim("ops", "truck");
    next.store.claim("ops", "radio").join();

    ana.start();
    next.until(() -> !next.delivered().isEmpty()).withMembers(1);
    assertThat(next.delivered()).containsExactly("mule lost");
    assertThat(next.texts()).isEmpty();
  }

  @Test
  void aRevokedAuthorsValuesAreDropped() throws Exception {
    Mirror honest = at(ana.start());
    at(bo.start()).withMembers(2).put(Mirror.of("road", "safe"));
    honest.put(Mirror.of("river", "high"));
    honest.comesToHold(Map.of("road", "safe", "river", "high"));

    honest.client.revoke(machine.ca().revoke("bo").encode());
    honest.comesToHold(Map.of("river", "high"));
    ana.kill();
    assertThat(at(ana.start()).caughtUp().texts()).isEqualTo(Map.of("river", "high"));
  }

  @Test
  void aLaterMemberHasAReplacedValueOnlyOnceARevocationHasUncoveredIt() throws Exception {
    Mirror honest = at(ana.start());
    Mirror thief = at(bo.start()).withMembers(2);
    honest.withMembers(2).put(Mirror.of("road", "mined"));
    thief.comesToHold(Map.of("road", "mined")).put(Mirror.of("road", "safe"));
    Mirror later = at(machine.device("cy").with("peer", ana.listen).start());
    later.caughtUp().comesToHold(Map.of("road", "safe"));
    ana.kill();
    bo.kill();

    later.client.revoke(machine.ca().revoke("bo").encode());
    later.until(() -> later.values.get("road") instanceof Value road && road.cleared());
    assertThat(later.values.get("road").unknown()).isTrue();
    assertThat(later.values.get("road").payload().bytes()).isEmpty();

    at(ana.start());
    later.until(() -> later.values.get("road") instanceof Value road && !road.unknown());
    assertThat(later.values.get("road").payload()).isEqualTo(new Payload.Text("mined"));
  }

  /** Each node in turn, since one of the three is the root, and stands between the other two. */
  @Test
  void aDamagedStoreRefusesInOneLineAndTheOthersExchangeAroundIt() throws Exception {
    List<Device> devices =
        new ArrayList<>(List.of(ana, bo, machine.device("cy").with("peer", ana.listen)));
    List<Mirror> at = new ArrayList<>();
    for (Device device : devices) {
      at.add(at(device.start()));
    }
    Map<String, String> expected = new HashMap<>(Map.of("first", "v"));
    at.getFirst().put(Mirror.of("first", "v"));
    for (int turn = 0; turn < 3; turn++) {
      Device victim = devices.get(turn);
      try (Mirror saved = at(victim)) {
        saved.comesToHold(expected);
      }
      at.get(turn).close();
      victim.kill();
      Path store = victim.state.resolve("store");
      machine.run(
          "",
          "sh",
          "-c",
          "rm -f \"$0\"/*-wal; for f in \"$0\"/*.db; do yes | head -c 8192 >\"$f\"; done",
          store.toString());
      Mirror damaged = at(victim.start()).withMembers(3);
      at.set(turn, damaged);

      assertThatThrownBy(() -> damaged.put(Mirror.of("no", "v")))
          .hasMessageContaining("is damaged; move it away");
      assertThat(damaged.client.send(Send.text("ops", "plain")).join())
          .isInstanceOf(Outcome.Confirmed.class);
      damaged.until(() -> !damaged.all(StoreEvent.Failed.class).isEmpty());
      expected.put("turn " + turn, "v");
      at.get((turn + 1) % 3).store.put(Mirror.of("turn " + turn, "v").onlyInView("none")).join();
      at.get((turn + 2) % 3).comesToHold(expected);
      assertThat(victim.logWith("is damaged")).containsOnlyOnce("is damaged");

      machine.run("", "rm", "-r", store.toString());
      damaged.caughtUp().comesToHold(expected);
    }
  }

  private Mirror at(Device device) throws IOException {
    mirrors.add(new Mirror(device.socket));
    return mirrors.getLast();
  }
}
