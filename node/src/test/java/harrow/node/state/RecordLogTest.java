package harrow.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordLogTest {
  private static final Pattern WHOLE_RECORD = Pattern.compile("(?m)^ops .*\n");

  private final List<String> warnings = new CopyOnWriteArrayList<>();
  private final List<byte[]> records = new ArrayList<>();
  @TempDir Path directory;

  @Test
  void eachRecordIsWrittenOnceAndIsThereWithoutAClose() {
    try (RecordLog log = open()) {
      add(log, "ana", "ben", "cy");
      assertThat(loaded()).containsExactly("ana", "ben", "cy");
    }
    assertThat(warnings).isEmpty();
  }

  @Test
  void aLogThatIsCutAnywhereKeepsItsWholeLines() throws Exception {
    try (RecordLog log = open()) {
      add(log, "ana", "ben", "cy");
    }
    String whole = Files.readString(file());
    for (int length = whole.indexOf('\n'); length < whole.length(); length++) {
      Files.writeString(file(), whole.substring(0, length));
      int lines = (int) WHOLE_RECORD.matcher(whole.substring(0, length + 1)).results().count();
      assertThat(loaded()).isEqualTo(List.of("ana", "ben", "cy").subList(0, lines));
    }
  }

  @Test
  void damageCostsOneLineAndNothingThatIsAddedLater() throws Exception {
    try (RecordLog log = open()) {
      add(log, "ana", "ben", "cy");
    }
    Files.writeString(file(), Files.readString(file()).replace("YmVu", "YmVt") + "ops torn");
    try (RecordLog log = open()) {
      records.clear();
      records.addAll(log.load().get("ops"));
      add(log, "di");
    }

    assertThat(loaded()).containsExactly("ana", "cy", "di");
    assertThat(warnings).singleElement().asString().contains("2 damaged lines");
  }

  @Test
  void recordsThatAreReplacedDoNotPileUp() throws Exception {
    try (RecordLog log = open()) {
      for (int i = 0; i < 40; i++) {
        records.clear();
        add(log, i + "x".repeat(10_000));
      }
    }
    assertThat(Files.size(file())).isLessThan(100_000);
    assertThat(loaded().getLast()).startsWith("39x");
  }

  /** Each run opens the log as a node does, and replaces its one record. */
  @Test
  void norDoTheyOverManyShortRuns() throws Exception {
    for (int i = 0; i < 40; i++) {
      try (RecordLog log = open()) {
        log.save(log.load());
        assertThat(log.flush()).isTrue();
        records.clear();
        add(log, i + "x".repeat(10_000));
      }
    }
    assertThat(Files.size(file())).isLessThan(100_000);
    assertThat(loaded().getLast()).startsWith("39x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", ""})
  void aLaterRunAddsToTheFileHoweverItEnds(String ending) throws Exception {
    try (RecordLog log = open()) {
      add(log, "ana", "ben");
    }
    String lines = Files.readString(file()).strip();
    Files.writeString(file(), (ending.isEmpty() ? lines : lines.replace("\n", ending)) + ending);
    try (RecordLog log = open()) {
      records.clear();
      records.addAll(log.load().get("ops"));
      records.removeFirst();
      add(log, "cy");
    }

    assertThat(loaded()).endsWith("ben", "cy").doesNotHaveDuplicates();
    assertThat(warnings).isEmpty();
  }

  @Test
  void aLaterVersionIsSetAsideWhole() throws Exception {
    Files.writeString(file(), "harrow-register 2\nwho knows\n");

    assertThat(loaded()).isEmpty();
    assertThat(directory.resolve("register.unread.1")).hasContent("harrow-register 2\nwho knows\n");
    assertThat(warnings).singleElement().asString().contains("harrow-register 1");
  }

  @Test
  void aDeletedFileIsWrittenAgain() throws Exception {
    try (RecordLog log = open()) {
      add(log, "ana");
      Files.delete(file());
      add(log, "ben");
    }
    assertThat(loaded()).containsExactly("ana", "ben");
  }

  @Test
  void aDamagedHeaderCostsNoRecord() throws Exception {
    try (RecordLog log = open()) {
      add(log, "ana", "ben");
    }
    Files.writeString(file(), Files.readString(file()).replace("register 1", "register 3"));

    assertThat(loaded()).containsExactly("ana", "ben");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatACopyHasReplacedIsWrittenAgain(boolean inPlace) throws Exception {
    try (RecordLog log = open()) {
      add(log, "ana");
      String copy = Files.readString(file());
      add(log, "ben");
      if (!inPlace) {
        Files.delete(file());
      }
      Files.writeString(file(), copy);
      add(log, "cy");

      assertThat(loaded()).containsExactly("ana", "ben", "cy");
    }
  }

  /** As Linux does, the disk reports its failure only to the sync that came first. */
  @Test
  void aFlushDoesNotVouchForWhatAnotherSyncHasLost() throws Exception {
    Thread flusher = Thread.currentThread();
    AtomicBoolean failsNext = new AtomicBoolean();
    AtomicBoolean flushed = new AtomicBoolean();
    CompletableFuture<FileChannel> spoilt = new CompletableFuture<>();
    List<FileChannel> vouchedFor = new CopyOnWriteArrayList<>();
    RecordLog.Sync disk =
        channel -> {
          if (failsNext.getAndSet(false)) {
            spoilt.complete(channel);
            while (flusher.getState() != Thread.State.BLOCKED && !flushed.get()) {
              Thread.onSpinWait();
            }
            throw new IOException("Input/output error");
          } else if (spoilt.isDone()) {
            channel.force(false);
            vouchedFor.add(channel);
          }
        };
    try (RecordLog log = new RecordLog(file(), warnings::add, disk)) {
      add(log, "ana");
      failsNext.set(true);
      log.save(Map.of("ops", List.of("ben".getBytes(UTF_8))));
      FileChannel lost = spoilt.get();
      var _ = log.flush();
      flushed.set(true);

      assertThat(vouchedFor).doesNotContain(lost);
    }
  }

  private void add(RecordLog log, String... texts) {
    for (String text : texts) {
      records.add(text.getBytes(UTF_8));
      log.save(Map.of("ops", List.copyOf(records)));
      assertThat(log.flush()).isTrue();
    }
  }

  private List<String> loaded() {
    try (RecordLog log = open()) {
      return log.load().getOrDefault("ops", List.of()).stream()
          .map(each -> new String(each, UTF_8))
          .toList();
    }
  }

  private RecordLog open() {
    return new RecordLog(file(), warnings::add);
  }

  private Path file() {
    return directory.resolve("register");
  }
}
