package harrow.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NamedGroupsTest {
  @TempDir Path dir;
  private final CountDownLatch warned = new CountDownLatch(1);

  @Test
  void theFileOfEarlierVersionsIsRead() throws IOException {
    Files.writeString(
        Files.createDirectory(dir.resolve("state")).resolve("groups"), "ops\nboats\n");

    assertThat(List.of("ops", "boats", "evac")).filteredOn(open("state", "ben")::has).hasSize(2);
  }

  @Test
  void whatTheDiskRefusedIsSavedOnceItCanBe() throws Exception {
    Path obstacle = Files.createFile(dir.resolve("state"));
    open("state", "ben").replace(List.of("boats"));
    warned.await();

    Files.delete(obstacle);

    await(() -> open("state", "ben").has("boats"));
  }

  @Test
  void aLeaveOutlastsAnOldStateDirectoryUntilAJoinEndsIt() throws Exception {
    NamedGroups named = open("state", "ben");
    named.replace(List.of("ops", "boats"));

    named.note("ops", true);

    await(() -> open("old", "ben").forgotten().contains("ops"));
    await(() -> open("state", "ben").forgotten().isEmpty());
    assertThat(open("old", "ben-2").forgotten()).isEmpty();
    named.note("ops", false);
    await(() -> open("old", "ben").forgotten().isEmpty());
  }

  @Test
  void soDoesOneThatOnlyAnEarlierVersionsRegisterHas() throws Exception {
    Files.writeString(
        Files.createDirectory(dir.resolve("state")).resolve("groups"), "ops\nboats\n");

    open("state", "ben").adopt("boats"::equals);

    await(() -> true);
    assertThat(open("old", "ben").forgotten()).containsExactly("boats");
  }

  @Test
  void butNotAnOldRegistersThatAJoinHasEnded() throws Exception {
    NamedGroups named = open("state", "ben");
    named.replace(List.of("ops"));
    named.note("ops", true);
    named.note("ops", false);
    await(() -> true);

    open("old", "ben").adopt("ops"::equals);

    await(() -> true);
    assertThat(open("empty", "ben").forgotten()).isEmpty();
  }

  @Test
  void aCopyThatIsCutShortAnywhereLosesToTheWholeOne() throws Exception {
    NamedGroups named = open("state", "ben");
    named.replace(List.of("ops", "boats"));
    named.note("ops", true);
    await(() -> true);

    for (Path file : List.of(dir.resolve("state/groups"), dir.resolve("groups-left"))) {
      String whole = Files.readString(file);
      for (int length = whole.length(); length >= 0; length--) {
        Files.writeString(file, whole.substring(0, length));
        assertThat(List.of("ops", "boats")).allMatch(open("state", "ben")::has);
      }
      Files.writeString(file, whole);
    }
  }

  private NamedGroups open(String state, String device) {
    return new NamedGroups(dir.resolve(state), List.of(dir), device, _ -> warned.countDown());
  }

  /** It also waits for the writer, which must not outlive the test's directory. */
  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()
        || Thread.getAllStackTraces().keySet().stream()
            .anyMatch(it -> it.getName().equals("named-groups"))) {
      Thread.sleep(10);
    }
  }
}
