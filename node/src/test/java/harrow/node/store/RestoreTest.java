package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.store.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X11: a copy of the store is put back, by the written steps or carelessly. */
class RestoreTest extends KeptCamp {
  /** Together they are twice what SQLite may hold in memory. */
  private static final int NOTES = 140;

  @Test
  void aBackupBesideTheLogOfAKilledNodeOpensWhole() throws IOException {
    List<String> sent = new ArrayList<>(sendMany(ana, "early", 50));
    camp.link(ana, bo);
    camp.settle();
    Map<Path, byte[]> backup = backUpBo();
    sent.addAll(sendMany(ana, "later", 500));
    camp.link(ana, bo);
    camp.settle();
    bo.reboot();
    bo.put("k", "v");
    sent.addAll(sendMany(ana, "last", 5));
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    Map<Path, byte[]> atTheKill = filesOfBo();
    bo.kill();
    write(atTheKill);
    write(backup);

    bo.start();
    assertThat(held(bo)).isEqualTo(sent.subList(0, 50));
    assertThat(bo.warnings).anyMatch(line -> line.contains("was of another copy"));
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).isEqualTo(sent);
  }

  /** The second size takes the node through several logs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void butAKilledNodesOwnLogIsKept(int puts) throws IOException {
    for (int i = 0; i < puts; i++) {
      bo.put("k" + i, "x".repeat(60_000));
    }
    Map<Path, byte[]> atTheKill = filesOfBo();
    bo.kill();
    write(atTheKill);
    bo.start();
    assertThat(bo.values()).hasSize(puts);
    assertThat(bo.warnings).isEmpty();
  }

  /** After a failed sync, a page of the old log may be in memory and never reach the disk. */
  @Test
  void noConnectionWritesOnInTheLogOfAnEarlierOne() throws IOException {
    bo.putMany("k", 50, "x".repeat(10_000));
    Path log = Path.of(bo.file() + "-wal");
    Map<Path, byte[]> atTheFailure = filesOfBo();
    bo.kill();
    write(atTheFailure);
    bo.start();
    bo.put("confirmed", "v");

    Map<Path, byte[]> atThePowerCut = filesOfBo();
    int lastByte = atTheFailure.get(log).length - 1;
    if (lastByte < atThePowerCut.get(log).length) {
      atThePowerCut.get(log)[lastByte] ^= 1;
    }
    bo.kill();
    write(atThePowerCut);
    bo.start();
    assertThat(bo.values()).hasSize(51);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreUnderTheRunningNodeIsNoticedBeforeMoreIsConfirmed(boolean inPlace)
      throws IOException {
    bo.put("old", "v");
    Map<Path, byte[]> backup = backUpBo();
    bo.putMany("lost with the restore ", 300, "x".repeat(1000));
    bo.reboot();
    bo.put("so is this", "v");
    for (Path file : inPlace ? List.<Path>of() : filesOfBo().keySet()) {
      Files.delete(file);
    }
    write(backup);

    assertThatThrownBy(() -> bo.put("refused", "v")).hasMessageContaining("removed or replaced");
    bo.put("new", "v");
    bo.reboot();
    assertThat(bo.values()).containsOnlyKeys("old", "new");
  }

  @Test
  void soIsACopyOfTheSameLog() throws IOException {
    for (int i = 0; i < 70; i++) {
      bo.put("k" + i, "x".repeat(60_000));
    }
    Map<Path, byte[]> copy = filesOfBo();
    bo.put("lost with the restore", "v");
    write(copy);

    assertThatThrownBy(() -> bo.put("refused", "v")).hasMessageContaining("removed or replaced");
    bo.put("new", "v");
    bo.reboot();
    assertThat(bo.values()).hasSize(71);
  }

  /** A large transaction has pages in its log before its commit, and the mark far behind them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andALogThatIsOverwrittenDuringALargeSave(boolean isEmptied, @TempDir Path directory)
      throws IOException {
    MachineTime time = new MachineTime(() -> camp.nowUs, () -> 0, "", 0);
    try (var storage = new SqliteStorage(directory, ana.identity, camp.entropy, time, _ -> {})) {
      putNotes(storage, 1);
      storage.commit();
      Path log;
      try (Stream<Path> files = Files.list(directory)) {
        log = files.filter(file -> file.toString().endsWith("-wal")).findFirst().orElseThrow();
      }
      byte[] copy = isEmptied ? new byte[0] : Files.readAllBytes(log);
      putNotes(storage, 2);
      storage.commit();

      putNotes(storage, 3);
      Files.write(log, copy);
      assertThatThrownBy(storage::commit).hasMessageContaining("removed or replaced");
      storage.rollBack();

      for (int id = 0; id < NOTES; id++) {
        assertThat(storage.of("ops").note(1, id)).as("note %d", id).isEqualTo(noteOf(2));
      }
      putNotes(storage, 4);
      storage.commit();
    }
  }

  private static void putNotes(SqliteStorage storage, int version) {
    for (int id = 0; id < NOTES; id++) {
      storage.of("ops").putNote(1, id, noteOf(version));
    }
  }

  private static byte[] noteOf(int version) {
    byte[] note = new byte[60_000];
    note[0] = (byte) version;
    return note;
  }

  @Test
  void aWatcherReadsOnInTheNewFile() throws IOException {
    bo.putMany("k", 20, "v");
    long cursor = bo.page().cursor();
    Files.delete(bo.file());
    bo.tell(replica -> replica.put(Camp.draft("refused", "v"), 0));
    bo.put("gate", "closed");

    assertThat(bo.with(replica -> replica.read(cursor, Long.MAX_VALUE)).values())
        .map(value -> value.record().draft().key())
        .containsExactly("gate");
  }

  @Test
  void aGroupThatWasIdleMeanwhileRefillsToo() throws IOException {
    List<String> sent = sendMany(ana, "m", 5);
    camp.link(ana, bo);
    camp.settle();
    Files.delete(bo.file());
    bo.replicas.transact(() -> bo.storage.of("another").putNote(0, 0, new byte[1]));
    ana.tell(Replica::announce);
    camp.settle();

    assertThat(held(bo)).isEqualTo(sent);
  }

  @Test
  void reopeningWithoutABootIdAgesNothing(@TempDir Path directory) {
    MachineTime time = new MachineTime(() -> camp.nowUs, () -> 0, "", 0);
    try (var storage = new SqliteStorage(directory, ana.identity, camp.entropy, time, _ -> {})) {
      camp.nowUs += 30 * SECOND;
      storage.of("ops").putNote(0, 0, new byte[1]);
      storage.commit();
      long epochUs = storage.of("ops").posts().epochUs();
      storage.rollBack();
      assertThat(storage.of("ops").posts().epochUs()).isEqualTo(epochUs);
    }
  }

  private Map<Path, byte[]> backUpBo() throws IOException {
    bo.kill();
    Map<Path, byte[]> backup = filesOfBo();
    bo.start();
    meet(List.of(ana, bo, cy), List.of());
    return backup;
  }

  private Map<Path, byte[]> filesOfBo() throws IOException {
    Map<Path, byte[]> copies = new HashMap<>();
    try (Stream<Path> files = Files.list(bo.home)) {
      for (Path file : files.toList()) {
        copies.put(file, Files.readAllBytes(file));
      }
    }
    return copies;
  }

  private static void write(Map<Path, byte[]> copies) throws IOException {
    for (var copy : copies.entrySet()) {
      Files.write(copy.getKey(), copy.getValue());
    }
  }
}
