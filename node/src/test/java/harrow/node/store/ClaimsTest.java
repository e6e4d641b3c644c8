package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Priority;
import harrow.store.Claims;
import harrow.store.LiveRecord;
import harrow.store.RecordKind;
import harrow.store.Stamp;
import harrow.store.Will;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X9: a will never goes over a later connection of its owner. */
class ClaimsTest {
  private static final long ID = 7;
  private static final Will OFFLINE = new Will(Camp.draft("truck", "offline"), Priority.NORMAL);

  @AutoClose private Camp camp;
  private Node first;
  private Node second;

  @BeforeEach
  void connectAtTheFirstNode(@TempDir Path directory) {
    camp = new Camp(directory, 1);
    first = camp.node("first");
    second = camp.node("second");
    connect(first);
    camp.runFor(SECOND);
  }

  @Test
  void aWillThatFiresUnawaresLosesToWhatItsOwnerHasSincePutOnAnotherSide() {
    connect(second);
    camp.runFor(60 * SECOND);
    assertThat(fire(first)).isPresent();
    assertThat(first.values()).isEqualTo(Map.of("truck", "offline"));
    camp.link(first, second);
    camp.settle();
    assertThat(List.of(first.values(), second.values())).containsOnly(Map.of("truck", "online"));
  }

  @Test
  void aLiveValueOfTheLaterConnectionVoidsTheWillBeforeItsClaimHasCome() {
    LiveRecord online = connect(second);
    first.tell(replica -> replica.onLive(online));
    assertThat(fire(first)).isEmpty();
    assertThat(first.values()).isEqualTo(Map.of("truck", "online"));
  }

  @Test
  void aLateValueOfTheEarlierConnectionDoesNotVoidTheLaterWill() {
    connect(second);
    camp.runFor(SECOND);
    LiveRecord late = first.with(replica -> replica.put(Camp.draft("truck", "late"), ID));
    second.tell(replica -> replica.onLive(late));
    assertThat(fire(second)).isPresent();
    assertThat(second.values()).isEqualTo(Map.of("truck", "offline"));
  }

  @Test
  void aWillKeepsItsStampThroughARestartAndIsNotSentAgainOverItsSuccessor() {
    Stamp stamp = fire(first).orElseThrow();
    first.reboot();
    assertThat(first.replicas.claimsByGroup()).isEqualTo(Map.of(Camp.GROUP, List.of(ID)));
    first.tell(replica -> replica.claims().presumeEnded(ID));
    assertThat(fire(first)).contains(stamp);
    first.put("truck", "towed");
    assertThat(fire(first)).isEmpty();
    assertThat(first.values()).isEqualTo(Map.of("truck", "towed"));
  }

  @Test
  void aWillThatFiredUnsavedIsNotSentAgainOverItsSuccessor() {
    Claims.Firing unsaved = first.with(replica -> replica.claims().ready().fire(ID)).orElseThrow();
    second.tell(replica -> replica.onLive(LiveRecord.of(unsaved.payload())));
    assertThat(second.values()).isEqualTo(Map.of("truck", "offline"));
    second.put("truck", "towed");

    first.reboot();
    camp.link(first, second);
    camp.settle();
    first.tell(replica -> replica.claims().presumeEnded(ID));
    var _ = fire(first);
    assertThat(first.values()).as("after the second firing").isEqualTo(Map.of("truck", "towed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void anOldDiskDoesNotBringBackAWillThatWasDiscarded(int daysLater) throws IOException {
    first.kill();
    byte[] backup = Files.readAllBytes(first.file());
    first.start();
    first.tell(replica -> replica.claims().discard(ID));
    camp.link(first, second);
    camp.settle();

    first.kill();
    camp.nowUs += daysLater * 24L * 3600 * SECOND;
    Files.write(first.file(), backup);
    first.start();
    assertThat(first.replicas.claimsByGroup()).isEqualTo(Map.of(Camp.GROUP, List.of(ID)));
    camp.link(first, second);
    camp.settle();
    assertThat(fire(first)).isEmpty();
    assertThat(first.values()).isEqualTo(Map.of("truck", "online"));
  }

  @Test
  void aClaimLastsWhileItIsRenewedAndIsThenDeletedEverywhere() {
    first.kill();
    second.tell(replica -> replica.claims().claim(ID, "truck", null));
    for (int i = 0; i < 9; i++) {
      camp.nowUs += Claims.RENEWAL_US;
      second.tell(replica -> replica.claims().renew(ID));
    }
    first.start();
    camp.link(first, second);
    camp.settle();
    assertThat(fire(first)).isEmpty();

    camp.nowUs += 3 * Claims.RENEWAL_US;
    camp.settle();
    assertThat(List.of(first, second))
        .allMatch(node ->
            node.storage.of(Camp.GROUP).bytes(second.identity.credential(), RecordKind.CLAIM) == 0);
  }

  /** A snapshot leaves the same bytes as a kill, so the test cannot tell them apart either. */
  @Test
  void anInheritedWillAwaitsAMemberAndADiskThatTakesItsNews() {
    first.reboot();
    assertThat(mayFire("first", "second")).as("alone").isFalse();
    first.full = true;
    second.put("k", "v");
    camp.link(first, second);
    assertThat(mayFire("first", "second")).as("on a full disk").isFalse();
    first.full = false;
    camp.runFor(30 * SECOND);
    assertThat(mayFire("first", "second")).isTrue();
  }

  @Test
  void unlessNoOtherDeviceBelongs() {
    first.reboot();

    assertThat(mayFire("first")).isTrue();
  }

  @Test
  void aSnapshotFiresNoWillThatWasDiscardedSince() throws IOException {
    first.kill();
    byte[] database = Files.readAllBytes(first.file());
    List<File> files = List.of(first.home.toFile().listFiles());
    first.start();
    first.tell(replica -> replica.claims().discard(ID));
    camp.link(first, second);
    camp.settle();
    first.kill();
    Files.write(first.file(), database);
    for (File later : first.home.toFile().listFiles(file -> !files.contains(file))) {
      Files.delete(later.toPath());
    }
    first.start();
    assertThat(mayFire("first", "second")).as("once rolled back").isFalse();
    first.put("k", "v");
    first.reboot();
    assertThat(mayFire("first", "second")).as("at the next start").isFalse();

    camp.link(first, second);
    assertThat(mayFire("first", "second")).isTrue();
    assertThat(fire(first)).isEmpty();
  }

  @Test
  void aNodeThatMaySignNothingStillDiscardsAWill() {
    first.replicas.transact(
        () -> first.replicas.revoke(Map.of("first", first.identity.credential().generation())));
    first.tell(replica -> replica.claims().discard(ID));
    first.reboot();

    assertThat(first.replicas.claimsByGroup()).isEqualTo(Map.of(Camp.GROUP, List.of()));
  }

  private boolean mayFire(String... belonging) {
    Map<String, Integer> generations = Stream.of(belonging).collect(toMap(name -> name, _ -> 0));
    var known = new Belonging(generations, Set.of(), new TreeMap<>());
    first.tell(replica -> replica.kept().onBelonging(known));
    camp.settle();
    return first.with(replica -> replica.mayFireInherited(false));
  }

  private static LiveRecord connect(Node node) {
    node.tell(replica -> replica.claims().claim(ID, "truck", OFFLINE));
    return node.with(replica -> replica.put(Camp.draft("truck", "online"), ID));
  }

  private static Optional<Stamp> fire(Node node) {
    return node.with(replica -> replica.claims().fire(ID, 0))
        .map(firing -> LiveRecord.of(firing.payload()).record().stamp());
  }
}
