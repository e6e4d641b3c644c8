package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.node.store.Camp.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the whole device key opens a store, and no store is left behind unasked (X14). */
class StoreKeyTest extends KeptCamp {
  private static final int MESSAGES = 2500;

  @TempDir private Path state;
  private final List<String> warnings = new ArrayList<>();
  private StoreFile earlier;
  private StoreFile converted;

  /** Ana's store is as an earlier version's, since a directory stands in its conversion's way. */
  private List<String> leaveAnEarlierStore() throws IOException {
    ana.kill();
    for (Path file : StoreDirectory.filesIn(ana.home).toList()) {
      Files.delete(file);
    }
    earlier = new EarlierStore(ana.home, ana.identity).fileUnder(ana.identity.storageSecret());
    converted = StoreFile.in(ana.home, earlier.secrets());
    Files.createDirectories(Resealer.markOf(converted));
    Files.createFile(earlier.path());
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    List<String> sent = sendMany(ana, "order ", MESSAGES);
    ana.put("ford", "closed");
    ana.kill();
    assertThat(ana.file()).isEqualTo(earlier.path());
    Files.delete(Resealer.markOf(converted));
    return sent;
  }

  /** It finds the sealed tables for itself, so that none can be forgotten. */
  private long rowsUnderTheEarlierKey() {
    Database database = ana.storage.database;
    assertThat(
            database.list(
                "SELECT t.name FROM sqlite_schema t, pragma_table_info(t.name) c WHERE t.type = 'table' AND c.name = 'sealed'",
                row -> row.getString(1)))
        .containsExactlyInAnyOrderElementsOf(
            Schema.SEALED.stream().map(Schema.Sealed::table).toList());
    Sealer sealer = new Sealer(earlier, camp.entropy);
    return Schema.SEALED.stream()
        .mapToLong(rows ->
            database
                .list(rows.select(), row -> sealer.open(row.getBytes(2), rows.placeOf(row)))
                .size())
        .sum();
  }

  private void finishResealing() {
    boolean hasMore = true;
    while (hasMore) {
      hasMore = ana.storage.resealSome();
    }
  }

  @Test
  void aNewStoreHasNoKeyBesideIt() throws IOException {
    ana.put("ford", "closed");
    ana.kill();

    assertThat(StoreDirectory.filesIn(ana.home)).containsExactly(ana.file());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5, 6, 100})
  void anEarlierStoreIsResealedWholeThoughAKillCutsThatShort(int batches) throws IOException {
    List<String> sent = leaveAnEarlierStore();
    ana.start();
    assertThat(rowsUnderTheEarlierKey()).isGreaterThan(MESSAGES);
    for (int i = 0; i < batches; i++) {
      var _ = ana.storage.resealSome();
    }
    assertThat(held(ana)).isEqualTo(sent);

    ana.reboot();
    finishResealing();

    assertThat(rowsUnderTheEarlierKey()).isZero();
    assertThat(held(ana)).isEqualTo(sent);
    assertThat(ana.values()).isEqualTo(Map.of("ford", "closed"));
    assertThat(ana.warnings).isEmpty();
    ana.kill();
    assertThat(StoreDirectory.filesIn(ana.home)).containsExactly(converted.path());
  }

  @Test
  void aKillBetweenTheRenamesPartsNoStoreFromItsCompanions() throws IOException {
    List<String> sent = leaveAnEarlierStore();
    Files.createFile(converted.beside("-ended-0000000000000001"));
    Files.createFile(earlier.beside("-ended-0000000000000002"));

    ana.start();

    assertThat(held(ana)).isEqualTo(sent);
    assertThat(List.of(1L, 2L)).allMatch(ana.storage.of(Camp.GROUP)::hasEnded);
  }

  @Test
  void aConvertedStoreOutlastsARemovalUnderTheNode() throws IOException {
    leaveAnEarlierStore();
    ana.start();
    Files.move(ana.home, ana.home.resolveSibling("removed"));
    ana.tell(_ -> {});
    ana.put("ford", "open");

    ana.reboot();

    assertThat(ana.values()).isEqualTo(Map.of("ford", "open"));
  }

  @Test
  void noSecondStoreIsBegunBesideOneThatComesAfterTheStart() throws IOException {
    leaveAnEarlierStore();
    Path aside = Files.move(ana.home, ana.home.resolveSibling("aside"));
    Files.createFile(ana.home);
    ana.start();
    Files.delete(ana.home);
    Files.move(aside, ana.home);

    assertThatThrownBy(() -> ana.put("road", "open")).hasMessageContaining("restart");
    ana.reboot();
    assertThat(ana.values()).isEqualTo(Map.of("ford", "closed"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherKeyIsRefusedUnlessItAbandonsTheStoreWhichThenStillOpens(boolean ofItsOwnAuthority)
      throws IOException {
    ana.put("ford", "closed");
    moveIntoState(ana);
    Identity other =
        ofItsOwnAuthority
            ? EarlierAuthority.issue(camp.ca, "ana", List.of("*"), camp.entropy)
            : CertificateAuthority.create(camp.entropy).issue("ana", List.of("*"), camp.entropy);
    StoreDirectory.admit(state, ana.identity, true, warnings::add);

    assertThatThrownBy(() -> StoreDirectory.admit(state, other, false, warnings::add))
        .hasMessageContainingAll("cannot open", "sealed under another", "--abandon-store");
    assertThat(warnings).isEmpty();
    StoreDirectory.admit(state, other, true, warnings::add);
    StoreDirectory.admit(state, other, false, warnings::add);

    assertThat(warnings).singleElement().asString().contains("abandoned-store-1");
    Files.move(state.resolve("abandoned-store-1"), ana.home);
    ana.start();
    assertThat(ana.values()).isEqualTo(Map.of("ford", "closed"));
  }

  @Test
  void soIsAnEarlierBackupThatWasUnpackedBesideTheStore() throws IOException {
    leaveAnEarlierStore();
    byte[] backup = Files.readAllBytes(earlier.path());
    ana.start();
    Files.write(earlier.path(), backup);
    moveIntoState(ana);

    assertThatThrownBy(() -> StoreDirectory.admit(state, ana.identity, false, warnings::add))
        .hasMessageContainingAll(earlier.name(), "uses only one");
    StoreDirectory.admit(state, ana.identity, true, warnings::add);

    assertThat(state.resolve("abandoned-store-1/" + earlier.name())).hasBinaryContent(backup);
    try (Stream<Path> left = StoreDirectory.storesIn(StoreDirectory.in(state))) {
      assertThat(left).map(file -> file.getFileName().toString()).containsExactly(converted.name());
    }
  }

  private void moveIntoState(Node node) throws IOException {
    node.kill();
    Files.move(node.home, StoreDirectory.in(state));
  }
}
