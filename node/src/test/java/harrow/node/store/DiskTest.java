package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import harrow.crypto.CertificateAuthority;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Priority;
import harrow.store.Limits;
import harrow.store.Refusal;
import harrow.store.Will;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X8: the store's bounds, and files that are damaged, foreign or gone. */
class DiskTest {
  private static final String LARGE = "x".repeat(60_000);

  @AutoClose private Camp camp;

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory.resolve("an odd?place=%20#1"), 1);
    camp.limits = new Limits(2 << 20, 1 << 20);
  }

  @Test
  void aPutReadsOnlyTheRecordsOfItsKey() {
    var lone = camp.node("lone");
    lone.put("k", "v");
    assertThat(
            lone.storage.database.<String>list(
                "EXPLAIN QUERY PLAN " + SqliteGroup.OF_KEY, row -> row.getString(4), 1, 2))
        .anyMatch(step -> step.endsWith("(grp=? AND rest=?)"));
  }

  @Test
  void aValueForWhichThereIsNoRoomIsAFailureUntilItHasBeenFetched() {
    Node roomy = camp.node("roomy");
    camp.limits = new Limits(20_000, 20_000);
    Node small = camp.node("small");
    roomy.put("road", "open");
    roomy.put("map", "x".repeat(39_000));
    camp.link(roomy, small);
    camp.settle();
    roomy.put("road", "mined".repeat(1000));
    camp.settle();
    assertThat(small.page().failure()).contains("is full");

    roomy.put(Camp.clearing("map"));
    camp.runFor(310 * SECOND);
    assertThat(small.page().failure()).isNull();
    assertThat(small.values()).isEqualTo(roomy.values());
  }

  @Test
  void anAuthorWithAFullShareIsRefusedAloneAndCanStillReplaceAndClear() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    Node cy = camp.node("cy");
    camp.link(ana, bo, cy);
    ana.putMany("a", 17, LARGE);
    assertThatThrownBy(() -> ana.put("more", LARGE))
        .hasMessage("ana has used its 1 MiB of the store of ops; clear some of its values");
    ana.put("a0", LARGE.toUpperCase(Locale.ROOT));
    ana.put(Camp.clearing("a1"));
    ana.put("more", LARGE);
    bo.putMany("b", 17, LARGE);
    camp.settle();
    assertThatThrownBy(() -> cy.put("c", LARGE))
        .hasMessage("the store of ops is full at 2 MiB; clear some values");
    assertThat(cy.values()).hasSize(34).isEqualTo(ana.values());
  }

  @Test
  void anAuthorThatIgnoresItsShareCannotFillAnothersStore() {
    camp.limits = new Limits(4 << 20, 1 << 20);
    Node ana = camp.node("ana");
    camp.limits = Limits.DEFAULT;
    Node greedy = camp.node("greedy");
    greedy.putMany("g", 200, LARGE);
    camp.link(ana, greedy);
    camp.settle();
    ana.putMany("a", 17, LARGE);
    assertThat(ana.values()).hasSize(139 + 17);
    assertThat(ana.warnings)
        .singleElement()
        .asString()
        .startsWith("records of greedy are not kept");
  }

  /** A split allows any author 2 MiB. That leaves 2 for the others' puts, and 6 for a merge. */
  @Test
  void andWhatItHasBeyondTwiceItsShareTakesNoRoomFromTheOthers() {
    Node greedy = greedy("greedy");
    Node ana = camp.node("ana");
    camp.link(ana, greedy);
    camp.settle();
    camp.cut(ana, greedy);
    Node bo = camp.node("bo");
    Node cy = camp.node("cy");
    bo.putMany("bo", 17, LARGE);
    cy.putMany("cy", 16, LARGE);
    camp.link(ana, bo, cy);
    camp.settle();
    ana.put("ana", LARGE);
    assertThatThrownBy(() -> ana.put("more", LARGE)).hasMessageContaining("is full at 4 MiB");

    for (int side = 0; side < 5; side++) {
      Node apart = camp.node("apart" + side);
      apart.putMany("apart" + side, 17, LARGE);
      camp.link(ana, apart);
      camp.settle();
      camp.cut(ana, apart);
    }
    assertThat(ana.values().keySet().stream().filter(key -> !key.startsWith("greedy")).count())
        .isEqualTo((6 << 20) / LARGE.length());
  }

  @Test
  void andAllSuchAuthorsHaveOneRoomForThat() {
    List<Node> authors = List.of(greedy("first"), greedy("second"));
    Node ana = camp.node("ana");
    for (Node author : authors) {
      camp.link(ana, author);
      camp.settle();
      camp.cut(ana, author);
    }
    // Each has its 2 MiB, and they share 6.
    assertThat(ana.values().size()).isEqualTo((10 << 20) / LARGE.length());
  }

  /** The nodes that are made after it have 4 MiB for the group, and 1 MiB for an author. */
  private Node greedy(String name) {
    camp.limits = Limits.DEFAULT;
    Node greedy = camp.node(name);
    greedy.putMany(name, 200, LARGE);
    camp.limits = new Limits(4 << 20, 1 << 20);
    return greedy;
  }

  @Test
  void aNewcomerTakesAllThatAnEarlierBuildLetAnAuthorPut() {
    Node ana = camp.node("ana");
    ana.putMany("k", 70, "x".repeat(1000));
    camp.limits = new Limits(40_000, 10_000);
    Node newcomer = camp.node("newcomer");
    camp.link(ana, newcomer);
    camp.settle();
    assertThat(newcomer.values()).hasSize(70);
    assertThat(newcomer.page().failure()).isNull();
  }

  @Test
  void anAuthorHasItsShareBackWhenAnotherDeviceHasClearedItsValues() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    camp.link(ana, bo);
    ana.putMany("a", 17, LARGE);
    camp.settle();
    ana.values().keySet().forEach(key -> bo.put(Camp.clearing(key)));
    camp.settle();

    ana.putMany("next", 17, LARGE);
    camp.settle();

    assertThat(bo.values()).hasSize(17).isEqualTo(ana.values());
    assertThat(bo.page().values()).allMatch(value -> value.conflicts().isEmpty());
  }

  @Test
  void clearingAnotherDevicesValuesFreesRoomInAFullStore() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    Node cy = camp.node("cy");
    camp.link(ana, bo, cy);
    ana.putMany("a", 17, LARGE);
    bo.putMany("b", 17, LARGE);
    camp.settle();
    cy.put(Camp.clearing("a1"));
    camp.settle();

    cy.put("c", LARGE);

    assertThat(cy.values()).hasSize(34).containsKey("c");
  }

  @Test
  void aDamagedRecordIsReportedAndFetchedAgain() throws Exception {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    ana.putMany("k", 30, "v");
    camp.link(ana, bo);
    camp.settle();
    edit(bo, "UPDATE records SET sealed = zeroblob(length(sealed)) WHERE arrival = 3");
    camp.settle();
    assertThat(bo.page().caughtUp()).isFalse();
    assertThat(bo.values()).hasSize(29);
    camp.link(ana, bo);
    camp.settle();
    assertThat(bo.values()).isEqualTo(ana.values());
    assertThat(bo.warnings).singleElement().asString().contains("had damaged records of ops");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE time SET now_us = now_us | (1 << 37) WHERE id = 0",
        "UPDATE records SET due_us = 1"
      })
  void aDamagedTimeExpiresNothing(String damage) throws Exception {
    Node ana = camp.node("ana");
    ana.put(Camp.expiring("k", "v", 3600));
    edit(ana, damage);
    camp.settle();
    assertThat(ana.values()).containsKey("k");

    camp.nowUs += 3600 * SECOND;
    assertThat(ana.values()).isEmpty();
  }

  @Test
  void aNewerVersionIsRefusedAndLeftAsItIs() throws Exception {
    Node ana = camp.node("ana");
    ana.put("k", "v");
    edit(ana, "PRAGMA user_version = " + (Schema.VERSION + 1));
    assertThatThrownBy(() -> ana.put("k", "w"))
        .hasMessageEndingWith("was written by a newer Harrow; upgrade this node");
    edit(ana, "PRAGMA user_version = " + Schema.VERSION);
    assertThat(ana.values()).isEqualTo(Map.of("k", "v"));
  }

  @Test
  void nothingIsAcknowledgedIntoAFileThatWasRemoved() throws Exception {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    ana.put("k", "v");
    camp.link(ana, bo);
    camp.settle();
    Files.move(ana.file(), ana.home.resolveSibling("moved"));
    assertThatThrownBy(() -> ana.put("lost", "v")).hasMessageContaining("was removed");
    ana.put("later", "v");
    camp.settle();
    ana.reboot();
    assertThat(ana.values()).isEqualTo(Map.of("k", "v", "later", "v"));
  }

  @Test
  void otherCredentialsReadNothingAndDestroyNothing() throws Exception {
    Node ana = camp.node("a-long-name");
    ana.put("a-long-key", "a-long-value");
    ana.tell(replica ->
        replica
            .claims()
            .claim(1, "a-long-claim", new Will(Camp.draft("", "a-long-will"), Priority.NORMAL)));
    ana.kill();
    assertThat(new String(Files.readAllBytes(ana.file()), UTF_8))
        .contains("SQLite")
        .doesNotContain("a-long-");

    Node namesake =
        camp.node(
            CertificateAuthority.create(camp.entropy)
                .issue("a-long-name", List.of("*"), camp.entropy),
            0);
    namesake.put("own", "v");
    assertThat(namesake.values()).isEqualTo(Map.of("own", "v"));
    ana.start();
    assertThat(ana.values()).isEqualTo(Map.of("a-long-key", "a-long-value"));
  }

  private static void edit(Node node, String sql) throws Exception {
    node.kill();
    try (Connection file = DriverManager.getConnection("jdbc:sqlite:" + node.file().toUri());
        var statement = file.createStatement()) {
      statement.execute(sql);
    }
    node.start();
  }

  @Test
  void takingOverOthersKeysCountsForTheShareSoALaterMemberHasRoomForAll() {
    camp.limits = new Limits(4 << 20, 1 << 20);
    Node ana = camp.node("ana");
    List<String> owners = List.of("bo", "cy", "di");
    for (String name : owners) {
      Node owner = camp.node(name);
      owner.putMany(name, 17, LARGE);
      camp.link(ana, owner);
    }
    camp.settle();
    long refused =
        ana.values().keySet().stream()
            .filter(key -> catchThrowable(() -> ana.put(key, LARGE)) instanceof Refusal)
            .count();
    Node later = camp.node("later");
    camp.link(ana, later);
    camp.settle();
    assertThat(later.values().keySet()).hasSize(51);
    assertThat(refused).isEqualTo(34);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 100})
  void aDamagedLogCostsNoSave(int percent) throws IOException {
    Node node = camp.node("crashed");
    List.of("a", "b", "c", "d", "e").forEach(key -> node.put(key, "v"));
    Path log = Path.of(node.file() + "-wal");
    byte[] file = Files.readAllBytes(node.file());
    byte[] frames = Files.readAllBytes(log);
    node.kill();
    frames[(frames.length - 1) * percent / 100] ^= 1;
    Files.write(node.file(), file);
    Files.write(log, frames);
    node.start();

    assertThat(node.values()).containsOnlyKeys("a", "b", "c", "d", "e");
    assertThat(node.warnings).isEmpty();
  }

  /** Plain SQLite leaves several commits in its log, as the store's format 3 did. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierFormatsDamagedLogIsReportedAndATornOneIsNot(boolean isTorn) throws Exception {
    Node node = camp.node("crashed");
    node.put("a", "v");
    node.kill();
    Path log = Path.of(node.file() + "-wal");
    byte[] file = Files.readAllBytes(node.file());
    byte[] frames;
    try (Connection earlier = DriverManager.getConnection("jdbc:sqlite:" + node.file().toUri());
        var statement = earlier.createStatement()) {
      for (int i = 0; i < 5; i++) {
        statement.execute("UPDATE time SET uptime_us = uptime_us + 1 WHERE id = 0");
      }
      frames = Files.readAllBytes(log);
    }
    frames[isTorn ? frames.length - 1 : frames.length / 2] ^= 1;
    Files.write(node.file(), file);
    Files.write(log, frames);
    node.start();

    assertThat(node.values()).containsOnlyKeys("a");
    assertThat(node.warnings).hasSize(isTorn ? 0 : 1).allMatch(it -> it.contains("are lost"));
  }
}
