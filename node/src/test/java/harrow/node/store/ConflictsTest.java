package harrow.node.store;

import static harrow.node.store.Camp.YEAR_US;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.store.Draft;
import harrow.store.LiveRecord;
import harrow.store.RecordKind;
import harrow.store.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * X12: a value that no later put had seen is the key's value or a conflict, whatever the clocks
 * say.
 */
class ConflictsTest {
  @AutoClose private Camp camp;
  private Node ana;
  private Node bo;

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory, 1);
    ana = camp.node("ana");
    bo = camp.node("bo");
  }

  @Test
  void theLoserOfASplitIsToldAtEveryMemberUntilTheKeyIsPutAgain() {
    ana.put("road", "mined");
    camp.runFor(SECOND);
    bo.put("road", "open");
    Mirror watcher = new Mirror(bo).read();
    Node newcomer = camp.node("newcomer");
    meet(ana, bo, newcomer);

    assertThat(watcher.read().conflicts("road")).containsExactly("ana: mined");
    assertAllTell("open", List.of("ana: mined"), ana, bo, newcomer);

    newcomer.put("road", "checked");
    camp.settle();
    assertThat(watcher.read().conflicts("road")).isEmpty();
    assertAllTell("checked", List.of(), ana, bo, newcomer);
  }

  @Test
  void aValueThatWasSeenOrSaysTheSameOrHasExpiredIsNoConflict() {
    ana.put("road", "open");
    bo.put("road", "open");
    Node cy = camp.node("cy", -SECOND);
    cy.put(Camp.expiring("road", "wet", 5));
    meet(ana, bo, cy);
    assertAllTell("open", List.of(), ana, bo, cy);

    for (Node writer : List.of(ana, bo, cy, ana)) {
      writer.put("road", writer.identity.name());
      camp.settle();
    }
    assertAllTell("ana", List.of(), ana, bo, cy);
    assertThat(ana.page().values()).as("a snapshot has each key once").hasSize(1);
  }

  @Test
  void whatAnEmptiedDiskWithASlowClockPutsAloneIsNotLostToItsOwnEarlierValue() throws IOException {
    ana.put("road", "open");
    meet(ana, bo);
    ana.kill();
    Files.delete(ana.file());
    ana.wallErrorUs = -57 * YEAR_US;
    ana.start();
    ana.put("road", "mined");
    meet(ana, bo);

    assertAllTell("open", List.of("ana: mined"), ana, bo);
  }

  @Test
  void norIsWhatARestoredDiskPuts() throws IOException {
    ana.put("road", "dry");
    ana.kill();
    Path backup = Files.copy(ana.file(), ana.home.resolveSibling("backup"));
    ana.start();
    camp.runFor(60 * SECOND);
    ana.put("road", "open");
    meet(ana, bo);
    ana.kill();
    Files.copy(backup, ana.file(), StandardCopyOption.REPLACE_EXISTING);
    ana.wallErrorUs = -57 * YEAR_US;
    ana.reboot();
    ana.put("road", "mined");
    meet(ana, bo);

    assertAllTell("open", List.of("ana: mined"), ana, bo);
  }

  @Test
  void aClockThatLeapsAtARebootDestroysNoLaterValue() {
    ana.put("road", "dry");
    meet(ana, bo);
    ana.wallErrorUs = 24 * 3600 * SECOND;
    ana.reboot();
    ana.put("road", "open");
    camp.runFor(60 * SECOND);
    bo.put("road", "mined");
    meet(ana, bo);

    assertAllTell("open", List.of("bo: mined"), ana, bo);
  }

  @Test
  void aDeviceKeepsOneValueThroughRestartsAndAMemberThatWasAwayBringsNoConflict() {
    ana.put("road", "0");
    meet(ana, bo);
    for (int run = 1; run <= 9; run++) {
      ana.reboot();
      ana.put("road", "first of " + run);
      ana.put("road", run % 2 == 0 ? "even" : "odd");
      if (run == 1) {
        meet(ana, bo);
      }
    }
    meet(ana, bo);

    assertAllTell("odd", List.of(), ana, bo);
    assertThat(rowsOf(bo)).isOne();
  }

  @Test
  void onePutSettlesTheConflictsOfManyDevicesAndFitsInAMessage() {
    for (int i = 0; i < 70; i++) {
      LiveRecord live = camp.node("n" + i, -SECOND).put("road", "v" + i);
      ana.tell(replica -> replica.onLive(live));
    }
    assertThat(new Mirror(ana).read().conflicts("road")).hasSize(69);

    LiveRecord largest = ana.put("road", "x".repeat(Draft.MAX_BYTES - 4));
    assertThat(largest.toPayload().bytes()).hasSizeLessThanOrEqualTo(Payload.MAX_BYTES);
    ana.put("road", "open");
    ana.put("road", "closed");
    meet(ana, bo);

    assertAllTell("closed", List.of(), ana, bo);
  }

  @Test
  void aPutThatItsDeviceHasReplacedCanBeRepeatedAndIsNoConflict() {
    bo.put("road", "dry");
    meet(ana, bo);
    Stamp stamp = ana.put("road", "open").record().stamp();
    ana.reboot();
    ana.put("road", "closed");
    meet(ana, bo);
    ana.reboot();

    LiveRecord again = ana.with(replica -> replica.repeat(Camp.draft("road", "open"), 0, stamp));
    bo.tell(replica -> replica.onLive(again));

    assertThat(again.record().stamp()).isEqualTo(stamp);
    assertAllTell("closed", List.of(), ana, bo);
  }

  @Test
  void aRepeatCannotChooseATimeThatIsYetToCome() throws IOException {
    ana.wallErrorUs = 200_000 * YEAR_US;
    ana.reboot();
    Stamp farAhead = ana.put("road", "open").record().stamp();
    ana.kill();
    Files.delete(ana.file());
    ana.wallErrorUs = 0;
    ana.start();

    assertThatThrownBy(() -> ana.with(it -> it.repeat(Camp.draft("road", "open"), 0, farAhead)))
        .hasMessage("that is not the stamp of this put");
  }

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  /** The model knows what each disk has had, and so which puts nobody has seen since. */
  @ParameterizedTest
  @MethodSource("seeds")
  void inAnyHistoryJustTheValuesThatNoPutHadSeenAreTold(int seed) {
    Random random = new Random(seed);
    List<Node> nodes = List.of(ana, bo, camp.node("cy"), camp.node("di"));
    Map<Node, Set<String>> had = new HashMap<>();
    nodes.forEach(node -> had.put(node, new HashSet<>()));
    Set<String> unseen = new HashSet<>();
    for (int step = 0; step < 40; step++) {
      Node node = nodes.get(random.nextInt(nodes.size()));
      Node other = nodes.get(random.nextInt(nodes.size()));
      if (random.nextInt(5) == 0) {
        node.wallErrorUs = random.nextLong(-3600, 3600) * SECOND;
        node.reboot();
      } else if (random.nextBoolean() || node.equals(other)) {
        String text = "v" + step;
        node.put("road", text);
        unseen.removeAll(had.get(node));
        unseen.add(text);
        had.get(node).add(text);
      } else {
        meet(node, other);
        camp.cut(node, other);
        had.get(node).addAll(had.get(other));
        had.get(other).addAll(had.get(node));
      }
    }
    meet(nodes.toArray(Node[]::new));

    for (Node node : nodes) {
      Mirror mirror = new Mirror(node).read();
      List<String> told = new ArrayList<>(mirror.values().values());
      mirror.conflicts("road").forEach(each -> told.add(each.split(": ", -1)[1]));
      assertThat(told).containsExactlyInAnyOrderElementsOf(unseen);
      assertThat(node.values()).isEqualTo(ana.values());
    }
    camp.takeTraffic();
    camp.settle();
    assertThat(camp.takeTraffic()).isZero();
  }

  private void meet(Node... nodes) {
    camp.link(nodes);
    camp.settle();
  }

  private static int rowsOf(Node node) {
    return node.storage.of(Camp.GROUP).items(RecordKind.VALUE.range(), 100).size();
  }

  private static void assertAllTell(String value, List<String> conflicts, Node... nodes) {
    for (Node node : nodes) {
      Mirror mirror = new Mirror(node).read();
      assertThat(mirror.values()).isEqualTo(Map.of("road", value));
      assertThat(mirror.conflicts("road")).isEqualTo(conflicts);
    }
  }
}
