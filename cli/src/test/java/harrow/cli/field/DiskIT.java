package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One real node, whose disk fills, fails a sync or is restored. */
@Timeout(180)
class DiskIT {
  private static final String STATE = "/run/disk/state";

  @AutoClose private Field field;
  private Laptop ana;

  @BeforeEach
  void startOnASmallDisk(@TempDir Path dir) {
    field = new Field(dir);
    ana = field.ana;
    ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
    ana.run("mkdir /run/disk; mount -t tmpfs -o size=12m disk /run/disk");
  }

  @Test
  void aStoreThatHasFilledItsDiskCanBeEmptied() {
    start("");
    String large = "\"text\":\"'$(printf %050000d 0)'\"";
    assertThat(ask("for i in {1..300}; do %s; sleep 0.01; done".formatted(put("'$i'", large))))
        .contains("is full");

    String clear = "\"clear\":true";
    assertThat(ask("for i in {1..20}; do %s; done".formatted(put("'$i'", clear))))
        .contains("stored")
        .doesNotContain("refused");
    assertThat(ask(put("more", large))).contains("stored");
  }

  @Test
  void aDamagedLogCostsNoSaveOnAFullDiskEither() {
    start("");
    String puts = put("k'$i'", "\"text\":\"v\"");
    assertThat(ask(put("early", "\"text\":\"v\""))).contains("stored");
    ask("for i in {1..16}; do %s; sleep 0.2; done".formatted(puts));
    ana.node.kill();
    ana.run(
        "log=$(echo %s/store/*-wal); printf damage | dd of=$log bs=1 seek=$(($(stat -c %%s $log) * 2 / 3)) conv=notrunc"
            .formatted(STATE));
    ana.run("cat /dev/zero > /run/disk/filler || true");
    start("");
    assertThat(watchAndPut()).contains("\"early\"", "\"k16\"");
    assertThat(ask(put("large", "\"text\":\"'$(printf %060000d 0)'\""))).contains("is full");
  }

  /** A commit syncs its log twice, so the fourth sync is that of a put. */
  @Test
  void aPutWhoseSyncFailsIsNotCalledRefused() {
    start("");
    assertThat(ask(put("first", "\"text\":\"v\""))).contains("stored");
    stop();
    start(
        "strace -f -qq -o syncs --seccomp-bpf -P $(echo %s/store/*.db)-wal".formatted(STATE)
            + " -e trace=fsync,fdatasync -e inject=fsync,fdatasync:error=EIO:when=4");

    String puts = put("k'$i'", "\"text\":\"v\"");
    assertThat(ask("for i in {1..6}; do %s; sleep 1; done".formatted(puts)))
        .contains("may yet take effect")
        .doesNotContain("refused");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreOnAReadOnlyDiskIsRead(boolean killed) {
    start("");
    ask(put("early", "\"text\":\"v\""));
    if (killed) {
      ana.node.kill();
    } else {
      stop();
    }
    ana.run("mount -o remount,bind,ro /run/disk");
    start("");
    assertThat(watchAndPut()).contains("\"early\"", "refused", "read-only");

    ana.run("mount -o remount,bind,rw /run/disk");
    assertThat(ask(put("late", "\"text\":\"v\""))).contains("stored");
  }

  /** Byte 63 ends SQLite's {@code user_version}, and a value is the same in both formats. */
  @Test
  void soIsOneOfTheLastFormat() {
    start("");
    ask(put("early", "\"text\":\"v\""));
    stop();
    ana.run("printf '\\2' | dd of=$(echo " + STATE + "/store/*.db) bs=1 seek=63 conv=notrunc");
    ana.run("mount -o remount,bind,ro /run/disk");
    start("");
    assertThat(watchAndPut()).contains("\"early\"");
  }

  @Test
  void theManualsStepsBackUpAndRestore() throws Exception {
    List<String> steps =
        Files.readAllLines(Field.ROOT.resolve("docs/store.md")).stream()
            .filter(line -> line.contains("\"$STATE"))
            .map(line -> "STATE=" + STATE + "; " + line)
            .toList();
    assertThat(steps).hasSize(2);
    start("");
    ask(put("early", "\"text\":\"v\""));
    stop();
    ana.run(steps.getFirst());
    start("");
    assertThat(ask(put("late", "\"text\":\"v\""))).contains("stored");
    ana.node.kill();

    ana.run(steps.getLast());
    start("");
    assertThat(watchAndPut())
        .contains("\"early\"", "snapshot_end", "stored")
        .doesNotContain("\"late\"", "watch_failed");
  }

  private String watchAndPut() {
    String watch = "echo '{\"op\":\"watch\",\"group\":\"ops\"}'";
    return ask(watch + "; sleep 2; " + put("new", "\"text\":\"v\""));
  }

  @Test
  void aRestoredStoreIsSyncedBeforeAnythingIsConfirmed() {
    start("");
    ask(put("first", "\"text\":\"v\""));
    stop();
    start("strace -f -qq -y -o syncs --seccomp-bpf -e trace=fsync,fdatasync");

    assertThat(ask(put("next", "\"text\":\"v\""))).contains("stored");
    assertThat(ana.run("cat syncs").out()).contains(".db>", "/store>");
  }

  private void start(String prefix) {
    String node = "harrow node --credentials keys/ana --socket sock --group ops --state " + STATE;
    ana.node = ana.start("exec " + prefix + " " + node).shows(" ready ");
  }

  private void stop() {
    ana.node.process().destroy();
    ana.node.succeeds();
  }

  private static String put(String key, String fields) {
    return "echo '{\"op\":\"put\",\"group\":\"ops\",\"ref\":\"r\",\"key\":\"%s\",%s}'"
        .formatted(key, fields);
  }

  /**
   * Writes the requests once the node has a view, and returns the start of each line that it says.
   */
  private String ask(String requests) {
    ana.run("until harrow status --socket sock | grep -q '1 here'; do sleep 0.1; done");
    String join = "echo '{\"op\":\"join\",\"group\":\"ops\"}'";
    return ana.run("(%s; %s) | socat -t 30 - UNIX:sock | cut -c 1-400".formatted(join, requests))
        .out();
  }
}
