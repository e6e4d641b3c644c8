package harrow.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.udp.Addresses;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateDirectoryTest {
  private static final Memory MEMORY =
      new Memory(
          List.of(Addresses.parse("10.0.3.7:1"), Addresses.parse("[fd00::7]")),
          List.of(new byte[] {1, 2, 3}),
          Map.of(Addresses.parse("[fd00::7]"), "cho"));

  private static final Memory ANOTHER = new Memory(List.of(), List.of(new byte[] {4, 5}));

  private final List<String> warnings = new ArrayList<>();
  @TempDir Path directory;

  @Test
  void revocationsFromBeforeThereWasASpareReachItAtTheNextStart(@TempDir Path spare)
      throws IOException {
    try (var state = StateDirectory.open(directory, warnings::add)) {
      state.save(MEMORY);
    }
    for (int start = 0; start < 2; start++) {
      try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
        assertThat(state.load().revocations()).containsExactlyElementsOf(MEMORY.revocations());
      }
      Files.delete(directory.resolve("memory"));
    }
    assertThat(warnings).isEmpty();
  }

  @Test
  void aSpareThatCannotBeReadIsKeptUntilItCanBe(@TempDir Path spare) throws IOException {
    Path backup = spare.resolve("backup");
    Files.createSymbolicLink(spare.resolve("revocations"), backup);
    Files.createSymbolicLink(backup, Path.of("/proc/self/mem"));
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
      state.load();
      state.save(ANOTHER);
    }

    Files.delete(backup);
    Files.write(backup, MemoryFormat.encode(MEMORY));
    assertSpareHasBoth(spare);
  }

  /** By a restore, or by another node whose credentials are in the same folder. */
  @Test
  void aSpareThatIsWrittenUnderARunningNodeLosesNothing(@TempDir Path spare) throws IOException {
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
      state.load();
      Files.write(spare.resolve("revocations"), MemoryFormat.encode(MEMORY));
      state.save(ANOTHER);
    }

    assertSpareHasBoth(spare);
  }

  @Test
  void aSpareThatIsDeletedUnderARunningNodeIsMadeAgain(@TempDir Path spare) throws IOException {
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
      state.load();
      state.save(MEMORY);
      state.flush();
      Files.delete(spare.resolve("revocations"));
    }
    Files.delete(directory.resolve("memory"));

    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
      assertThat(state.load().revocations()).containsExactlyElementsOf(MEMORY.revocations());
    }
  }

  /** As when a node becomes a service, whose credentials are read-only. */
  @Test
  void aSpareInItsFormerPlaceCounts(@TempDir Path cache, @TempDir Path credentials)
      throws IOException {
    Files.write(credentials.resolve("revocations"), MemoryFormat.encode(MEMORY));
    try (var state =
        StateDirectory.open(directory, warnings::add).withSpareIn(cache, credentials)) {
      assertThat(state.load().revocations()).containsExactlyElementsOf(MEMORY.revocations());
    }
  }

  @Test
  void damageToTheSpareEarnsAWarning(@TempDir Path spare) throws IOException {
    Files.writeString(spare.resolve("revocations"), "revocation ?\n");
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
      state.load();
    }

    assertThat(warnings).singleElement().asString().contains("damaged");
  }

  private void assertSpareHasBoth(Path spare) throws IOException {
    Files.delete(directory.resolve("memory"));
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(spare)) {
      assertThat(state.load().revocations())
          .containsExactlyInAnyOrder(
              MEMORY.revocations().getFirst(), ANOTHER.revocations().getFirst());
    }
  }

  @Test
  void aSpareThatCannotBeWrittenEarnsOneWarning() throws IOException {
    Path nowhere = directory.resolve("nowhere");
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(nowhere)) {
      for (int save = 0; save < 2; save++) {
        state.save(MEMORY);
        assertThat(state.flush()).isTrue();
      }
    }
    assertThat(warnings).singleElement().asString().contains("do not empty it");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void andIsTriedAgain(boolean onlyAtTheStop) throws Exception {
    Path later = directory.resolve("later");
    try (var state = StateDirectory.open(directory, warnings::add).withSpareIn(later)) {
      state.save(MEMORY);
      state.flush();
      Files.createDirectory(later);
      while (!onlyAtTheStop && !Files.exists(later.resolve("revocations"))) {
        Thread.sleep(10);
      }
    }
    assertThat(later.resolve("revocations")).isNotEmptyFile();
  }

  /** A warning that does not return holds up that copy's writer, as a disk that hangs would. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(20)
  void neitherCopyWaitsForTheOthersDisk(boolean spareHangs, @TempDir Path spare) throws Exception {
    Path first = directory.resolve("memory");
    Path second = spare.resolve("revocations");
    Files.createDirectories(Path.of((spareHangs ? second : first) + ".new", "obstacle"));
    CompletableFuture<Void> hung = new CompletableFuture<>();
    CompletableFuture<Void> thawed = new CompletableFuture<>();
    Consumer<String> hang =
        _ -> {
          hung.complete(null);
          thawed.join();
        };
    try (var state = StateDirectory.open(directory, hang).withSpareIn(spare)) {
      try {
        state.save(MEMORY);
        state.whenSaved(_ -> {});
        hung.get();
        state.save(ANOTHER);

        Path healthy = spareHangs ? first : second;
        while (!Files.exists(healthy)
            || !Arrays.equals(Files.readAllBytes(healthy), MemoryFormat.encode(ANOTHER))) {
          Thread.sleep(10);
        }
      } finally {
        thawed.complete(null);
      }
    }
  }

  @Test
  void damageCostsOnlyTheLinesThatItTouches() throws IOException {
    try (var state = StateDirectory.open(directory, warnings::add)) {
      state.save(Memory.EMPTY);
      state.save(MEMORY);
    }
    Files.writeString(directory.resolve("memory"), "peer 10.\n\0é\n", StandardOpenOption.APPEND);
    try (var state = StateDirectory.open(directory, warnings::add)) {
      assertThat(state.load()).usingRecursiveComparison().isEqualTo(MEMORY);
    }
    assertThat(warnings).singleElement().asString().contains("2 damaged lines");
  }

  @Test
  @Timeout(60)
  void whatTheDiskRefusedIsSavedOnceItCanBeWithoutBeingAsked() throws Exception {
    try (var state = StateDirectory.open(directory, warnings::add)) {
      failToSave(state);
      while (state.load().revocations().isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(state.flush()).isTrue();
    }
  }

  @Test
  void whatTheDiskRefusedIsSavedAtTheLatestWhenTheNodeStops() throws IOException {
    try (var state = StateDirectory.open(directory, warnings::add)) {
      failToSave(state);
    }
    try (var state = StateDirectory.open(directory, warnings::add)) {
      assertThat(state.load()).usingRecursiveComparison().isEqualTo(MEMORY);
    }
  }

  @Test
  void aDirectoryThatCouldNotBeMadeAtTheStartIsMadeLater() throws IOException {
    Path obstacle = Files.createFile(directory.resolve("obstacle"));
    try (var state = StateDirectory.open(obstacle.resolve("a/state"), warnings::add)) {
      Files.delete(obstacle);
      state.save(MEMORY);
      assertThat(state.flush()).isTrue();
    }
  }

  @Test
  void aMemoryThatCannotBeReadIsKeptUntilItCanBe() throws IOException {
    Path backup = directory.resolve("backup");
    Files.createSymbolicLink(directory.resolve("memory"), backup);
    // Not even root can read the start of this.
    Files.createSymbolicLink(backup, Path.of("/proc/self/mem"));
    for (int start = 0; start < 2; start++) {
      try (var state = StateDirectory.open(directory, warnings::add)) {
        state.save(state.load());
      }
    }
    assertThat(warnings).isNotEmpty();

    Files.delete(backup);
    Files.write(backup, MemoryFormat.encode(MEMORY));
    try (var state = StateDirectory.open(directory, warnings::add)) {
      assertThat(state.load()).usingRecursiveComparison().isEqualTo(MEMORY);
    }
    Files.delete(backup);
    try (var state = StateDirectory.open(directory, warnings::add)) {
      assertThat(state.load()).usingRecursiveComparison().isEqualTo(MEMORY);
    }
  }

  @Test
  void aMemoryThatWasSetAsideCountsThoughAnEarlierOneWasDeleted() throws IOException {
    Files.write(directory.resolve("memory.unread.2"), MemoryFormat.encode(MEMORY));
    try (var state = StateDirectory.open(directory, warnings::add)) {
      assertThat(state.load()).usingRecursiveComparison().isEqualTo(MEMORY);
    }
  }

  @Test
  void aDirectoryThatWasReleasedIsNotWrittenAgain() throws IOException {
    try (var state = StateDirectory.open(directory, warnings::add)) {
      state.save(MEMORY);
      state.release();
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      state.whenSaved(done::complete);
      done.join();
      state.save(Memory.EMPTY);
      assertThat(state.flush()).isFalse();
      try (var next = StateDirectory.open(directory, warnings::add)) {
        assertThat(next.load()).usingRecursiveComparison().isEqualTo(MEMORY);
      }
    }
  }

  /** A loop of links stands in for a wrong owner, which would not stop root. */
  @Test
  void aMemoryThatWasOutOfReachAtTheStartIsNotReplacedOnceItIsInReach() throws IOException {
    Path real = Files.createDirectories(directory.resolve("real/state"));
    Files.write(real.resolve("memory"), MemoryFormat.encode(MEMORY));
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("link"));
    try (var state = StateDirectory.open(link.resolve("state"), warnings::add)) {
      Memory loaded = state.load();
      Files.delete(link);
      Files.createSymbolicLink(link, Path.of("real"));
      state.save(loaded);
    }
    try (var state = StateDirectory.open(real, warnings::add)) {
      assertThat(state.load()).usingRecursiveComparison().isEqualTo(MEMORY);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemoryThatIsDeletedOrReplacedUnderARunningNodeIsWrittenAgain(boolean replaced)
      throws IOException {
    Path file = directory.resolve("memory");
    try (var state = StateDirectory.open(directory, warnings::add)) {
      state.save(MEMORY);
      assertThat(state.flush()).isTrue();
      Files.delete(file);
      if (replaced) {
        Files.writeString(file, "peer 10.0.3.7:1\n");
      }
      assertThat(state.flush()).isTrue();
      assertThat(file).hasBinaryContent(MemoryFormat.encode(MEMORY));
    }
  }

  @Test
  void aMemoryOfNearlyEighteenMebibytesIsReadWhole() throws IOException {
    List<byte[]> revocations = new ArrayList<>();
    for (int i = 0; i < 109_000; i++) {
      revocations.add(ByteBuffer.allocate(120).putInt(i).array());
    }
    try (var state = StateDirectory.open(directory, warnings::add)) {
      state.save(new Memory(MEMORY.peers(), revocations));
    }
    assertThat(Files.size(directory.resolve("memory"))).isBetween(17L << 20, 18L << 20);
    try (var state = StateDirectory.open(directory, warnings::add)) {
      Memory loaded = state.load();
      assertThat(loaded.revocations().size()).isEqualTo(revocations.size());
      assertThat(loaded.peers()).isEqualTo(MEMORY.peers());
    }
    assertThat(warnings).isEmpty();
  }

  /** Has the disk refuse one save, and then mends it. */
  private void failToSave(StateDirectory state) throws IOException {
    Path obstacle = Files.createDirectories(directory.resolve("memory").resolve("obstacle"));
    state.save(MEMORY);
    assertThat(state.flush()).isFalse();
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
  }

  @Test
  void aDiskThatTakesNothingIsReportedOnceAndTriedAgain() throws IOException {
    Path obstacle = Files.createDirectories(directory.resolve("memory").resolve("obstacle"));
    try (var state = StateDirectory.open(directory, warnings::add)) {
      for (int i = 0; i < 2; i++) {
        state.save(MEMORY);
        assertThat(state.flush()).isFalse();
      }
      assertThat(warnings).hasSize(1);
      Files.delete(obstacle);
      Files.delete(obstacle.getParent());
      state.save(MEMORY);
      assertThat(state.flush()).isTrue();
      assertThat(state.load().peers()).isEqualTo(MEMORY.peers());
    }
  }

  @Test
  void thoseWhoWaitTogetherShareOneSave(@TempDir Path home) throws Exception {
    Memory next = new Memory(List.of(), List.of(new byte[] {1}), Map.of());
    CompletableFuture<Void> allWait = new CompletableFuture<>();
    CompletableFuture<Boolean> waitedForTheNext = new CompletableFuture<>();
    try (StateDirectory state = StateDirectory.open(home, _ -> {})) {
      CompletableFuture<Void> busy = new CompletableFuture<>();
      state.whenSaved(_ -> {
        busy.complete(null);
        allWait.join();
      });
      // Or the writer could begin between the next two, which would then not wait together.
      busy.join();
      state.whenSaved(_ -> state.save(next));
      state.whenSaved(_ -> waitedForTheNext.complete(Files.exists(home.resolve("memory"))));
      allWait.complete(null);

      assertThat(waitedForTheNext.get()).isFalse();
    }
  }
}
