package harrow.node.store;

import static harrow.node.store.Camp.YEAR_US;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Belonging;
import harrow.store.LiveRecord;
import harrow.store.Stamp;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X2 and X3: which value wins, and when one expires, whatever the clocks say. */
class StampsTest {
  @AutoClose private Camp camp;

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory, 1);
  }

  @Test
  void aValueBeatsOneThatWasSeenOnlyLiveHoweverSlowItsClock() {
    Node fast = camp.node("fast", 20 * YEAR_US);
    Node slow = camp.node("slow", -50 * YEAR_US);
    LiveRecord first = fast.put("k", "first");
    slow.tell(replica -> replica.onSeen(first.record().stamp().timeUs()));
    slow.put("k", "second");
    camp.link(fast, slow);
    camp.settle();
    assertThat(List.of(fast.values(), slow.values())).containsOnly(Map.of("k", "second"));
  }

  @Test
  void aNewcomersClockDecidesNothingBetweenSidesThatHaveMet() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    camp.link(ana, bo);
    camp.settle();
    camp.cut(ana, bo);
    camp.link(ana, camp.node("cy", 3600 * SECOND));
    camp.settle();
    ana.put("k", "earlier");
    camp.runFor(10 * SECOND);
    bo.put("k", "later");
    camp.link(ana, bo);
    camp.settle();
    assertThat(ana.values()).as("after a newcomer").containsEntry("k", "later");
  }

  @Test
  void norDoThoseOfNewcomersThatMeetEachOtherFirstAndThenPut() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    camp.link(ana, bo);
    ana.put("k", "first");
    camp.settle();
    camp.cut(ana, bo);
    Node cy = camp.node("cy", 3600 * SECOND);
    Node di = camp.node("di", 7200 * SECOND);
    camp.link(cy, di);
    camp.runFor(SECOND);
    camp.link(ana, cy);
    camp.settle();
    di.put("k", "earlier");
    camp.settle();

    assertThatALaterPutWins(bo, ana);
  }

  @Test
  void aNewcomersWallClockCountsOnlyOnceItKnowsThatNobodyIsMissing() {
    Node ana = camp.node("ana");
    long firstUs = ana.put("k", "first").record().stamp().timeUs();
    Node cy = camp.node("cy", 3600 * SECOND);
    var nobodyMissing = new Belonging(Map.of(), Set.of(), new LinkedHashMap<>());
    cy.tell(replica -> replica.kept().onBelonging(nobodyMissing));
    camp.link(ana, cy);
    camp.settle();
    assertThat(ana.put("k", "v").record().stamp().timeUs()).isLessThan(firstUs + 60 * SECOND);

    cy.tell(replica -> replica.kept().onKnowsAll());
    camp.settle();
    assertThat(ana.put("k", "v").record().stamp().timeUs()).isGreaterThan(firstUs + 3600 * SECOND);
  }

  @Test
  void sidesThatHaveMetGoByElapsedTimeEvenThroughClockJumpsAndARestart() {
    Node ana = camp.node("ana", 20 * YEAR_US);
    Node bo = camp.node("bo", -50 * YEAR_US);
    camp.link(ana, bo);
    camp.settle();
    bo.put("other", "v");
    bo.kill();
    ana.wallErrorUs += 5 * YEAR_US;
    camp.nowUs += 3600 * SECOND;
    ana.put("k", "earlier");
    camp.runFor(SECOND);
    bo.start();
    bo.put("k", "later");
    camp.link(ana, bo);
    camp.settle();
    assertThat(ana.values()).containsEntry("k", "later").isEqualTo(bo.values());
  }

  @Test
  void stampsRiseAcrossARebootIntoTheYear1970() {
    Node ana = camp.node("ana");
    Stamp before = ana.put("a", "v").record().stamp();
    ana.wallErrorUs = -57 * YEAR_US;
    ana.reboot();
    assertThat(ana.put("b", "v").record().stamp().timeUs()).isGreaterThan(before.timeUs());
  }

  @Test
  void anEmptiedDiskWithASlowClockLearnsTheTimeThroughAnotherEmptyOne() throws IOException {
    Node ana = camp.node("ana");
    Node cy = camp.node("cy");
    ana.put("k", "old");
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    Files.delete(ana.file());
    ana.wallErrorUs = -57 * YEAR_US;
    ana.start();
    Node bo = camp.node("bo", -57 * YEAR_US);
    // Only offers get through, so no record can teach it.
    cy.tamper = piece -> piece[0] <= 2 ? piece : new byte[0];
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(ana.values()).isEmpty();
    LiveRecord again = ana.put("k", "new");
    cy.tell(replica -> replica.onLive(again));
    assertThat(cy.values()).isEqualTo(Map.of("k", "new"));
  }

  @Test
  void aHugeStampIsReplacedOrNamedAndRevokingItsAuthorFreesTheKey() {
    Node ana = camp.node("ana");
    Node eve = camp.node("eve", 9_999 * YEAR_US);
    Node mal = camp.node("mal", 200_000 * YEAR_US);
    eve.put("road", "lie");
    mal.put("river", "lie");
    camp.link(eve, ana, mal);
    camp.settle();

    ana.put("road", "true");
    assertThat(ana.put("other", "v").record().stamp().timeUs()).isLessThan(358 * YEAR_US);
    assertThatThrownBy(() -> ana.put("river", "true"))
        .hasMessageContainingAll("mal has stamped", "revoke");
    ana.replicas.revoke(Map.of("mal", mal.identity.credential().generation()));
    ana.put("river", "true");
    camp.settle();
    assertThat(ana.values()).isEqualTo(Map.of("road", "true", "river", "true", "other", "v"));
    assertThat(eve.values()).containsEntry("road", "true");
  }

  @Test
  @OpenBug(id = "B1023", failsWith = "mal has stamped")
  void noStampFreezesAKey() {
    Node ana = camp.node("ana");
    Node mal = camp.node("mal", 200_000 * YEAR_US);
    mal.put("river", "lie");
    camp.link(ana, mal);
    camp.settle();

    assertThatCode(() -> ana.put("river", "true")).doesNotThrowAnyException();
  }

  @Test
  void ageAccumulatesOverHoldersAndRestartsAndNoWallClockShortensIt() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo", 20 * YEAR_US);
    ana.put(Camp.expiring("k", "v", 100));
    camp.runFor(40 * SECOND);
    camp.link(ana, bo);
    camp.runFor(10 * SECOND);
    bo.kill();
    camp.nowUs += 30 * SECOND;
    bo.wallErrorUs += 20 * YEAR_US;
    bo.start();
    camp.runFor(20 * SECOND - 50 * MS);
    assertThat(List.of(ana.values(), bo.values())).containsOnly(Map.of("k", "v"));
    camp.runFor(SECOND);
    assertThat(List.of(ana.values(), bo.values())).containsOnly(Map.of());
  }

  @Test
  void anExpiredValueLosesItsPayloadAndStillBeatsTheOneThatItReplaced() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    LiveRecord old = ana.put("k", "old");
    bo.tell(replica -> replica.onLive(old));
    ana.put(Camp.expiring("k", "x".repeat(10_000), 5));
    camp.settle();
    assertThat(ana.storage.of(Camp.GROUP).bytes()).isLessThan(200);
    camp.link(ana, bo);
    camp.settle();
    assertThat(List.of(ana.values(), bo.values())).containsOnly(Map.of());
  }

  @Test
  void aFastClockThatCameBySpoilsNoLaterOrderAcrossARestartOrAReboot() {
    comeBackAfterAFastClock(60);
  }

  @Test
  void norIfTheMachineWasOffForLongerThanThatClockWasFast() {
    comeBackAfterAFastClock(7200);
  }

  private void comeBackAfterAFastClock(int offS) {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    camp.link(ana, bo);
    ana.put("k", "first");
    camp.settle();
    Node fast = camp.node("fast", 3600 * SECOND);
    camp.link(ana, fast, bo);
    camp.settle();
    fast.kill();

    for (Runnable comeBack : List.<Runnable>of(bo::start, bo::reboot)) {

      bo.kill();
      camp.nowUs += offS * SECOND;
      ana.put("k", "earlier");
      comeBack.run();
      assertThatALaterPutWins(bo, ana);
    }
  }

  @Test
  void norDoesARestartAfterTheClocksWereSetRight() {
    Node ana = camp.node("ana", -24 * 3600 * SECOND);
    Node bo = camp.node("bo", ana.wallErrorUs);
    camp.link(ana, bo);
    ana.put("k", "first");
    camp.settle();
    ana.wallErrorUs = 0;
    bo.wallErrorUs = 0;
    ana.kill();
    ana.start();
    ana.put("k", "earlier");
    assertThatALaterPutWins(bo, ana);
  }

  @ParameterizedTest
  @ValueSource(longs = {-57 * YEAR_US, -3600 * SECOND})
  void aClockThatIsSetRightWhileItsMachineIsOffDoesNotLeapTwice(long errorUs) {
    Node ana = camp.node("ana", errorUs);
    Node bo = camp.node("bo");
    camp.link(ana, bo);
    bo.put("k", "first");
    camp.settle();
    ana.wallErrorUs = 0;
    ana.reboot();
    ana.put("k", "earlier");
    assertThatALaterPutWins(bo, ana);
  }

  private void assertThatALaterPutWins(Node writer, Node other) {
    camp.runFor(SECOND);
    writer.put("k", "later");
    camp.link(writer, other);
    camp.settle();
    assertThat(List.of(writer.values(), other.values())).containsOnly(Map.of("k", "later"));
  }

  @Test
  void aPutWithItsKeysStampIsRefusedUnlessItIsTheSamePut() {
    Node ana = camp.node("ana");
    Stamp stamp = ana.put("k", "4.2").record().stamp();
    for (var other : List.of(Camp.draft("k", "9.9"), Camp.expiring("k", "4.2", 5))) {
      assertThatThrownBy(() -> ana.with(replica -> replica.repeat(other, 0, stamp)))
          .hasMessage("that is not the stamp of this put");
    }
    assertThat(
            ana.with(replica -> replica.repeat(Camp.draft("k", "4.2"), 0, stamp)).record().stamp())
        .isEqualTo(stamp);
  }
}
