package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.tak.CotParser.Malformed;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Every client ends with the map that the store has. */
class MirrorTest extends PlayedGroup {
  private static final String POSITION = xml("ford", "a-f-G", "m-g", "passing");

  @Test
  void aSenderThatMayNotHaveReadARivalIsGivenItsOwnChangesFromThenOn() throws Malformed {
    ana.send(OPEN);
    asked.remove().save(1);
    assertThat(bo.news()).containsExactly(OPEN);

    bo.send(CLOSED);
    asked.remove().save(2);
    assertThat(bo.news()).containsExactly(CLOSED);
    bo.send(DELETION);
    asked.remove().save(3);
    assertThat(bo.news()).containsExactly(DELETION);
  }

  @Test
  void aSenderWhoseChangeLosesIsGivenTheWinnerEvenIfThatIsUnchanged() throws Malformed {
    told(1, OPEN);
    assertThat(ana.news()).containsExactly(OPEN);
    ana.send(CLOSED);
    told(3, OPEN);
    asked.remove().save(2);

    assertThat(ana.news()).containsExactly(OPEN);
  }

  /** B2771. */
  @Test
  void aRestartedServerDeletesAMarkerThatLostToADeletionWhoseSenderHadNotSeenIt() throws Exception {
    Value deletion = value(3, "", true, 0);
    killAndStart(deletion);
    map.on(new StoreEvent.Conflict(value(1, OPEN, false, 3600), deletion.stamp()));

    assertThatItDeletes(ana.news());
  }

  @Test
  void andOneThatARevocationHasCleared() throws Exception {
    Optional<Duration> never = Optional.empty();
    Payload none = new Payload.Text("");
    killAndStart(
        new Value(
            "ops",
            "tak/ford",
            stamp(3),
            "cy",
            true,
            none,
            never,
            Optional.of("cy"),
            never,
            false,
            false));

    assertThatItDeletes(ana.news());
  }

  /** B2540. */
  @Test
  void aSenderWhoseChangeLosesToAnExpiredOneIsGivenADeletion() throws Malformed {
    ana.send(OPEN);
    told(value(3, "", true, 0));
    asked.remove().save(2);

    assertThatItDeletes(ana.news());
  }

  @Test
  void soIsOneThatStaysAwayUntilTheServerHasRestarted() throws Exception {
    ana.send(OPEN);
    Value winner = value(3, "", true, 0);
    told(winner);
    asked.remove().save(2);
    asked.remove().fail("the node has gone");
    pass(1000);
    Change risk = asked.remove().change;

    killAndStart(
        winner,
        new Value(
            "ops",
            risk.key(),
            stamp(4),
            "hq",
            true,
            new Payload.Text(""),
            Optional.of(risk.left())));

    assertThatItDeletes(ana.news());
  }

  @Test
  void aSenderThatWasWarnedIsNotToldThatALosingChangeIsShared() throws Malformed {
    ana.send(OPEN);
    pass(11_000);
    told(3, CLOSED);
    asked.remove().save(2);

    assertThat(ana.notices).hasSize(2).last().asString().endsWith("replaced by a later change.");
  }

  @Test
  void soIsOneThatReadOnOnlyAfterTheWinnerHadExpired() throws Malformed {
    ana.send(OPEN);
    told(value(3, CLOSED, false, 3));
    pass(6000);
    assertThat(ana.news()).isEmpty();
    asked.remove().save(2);

    assertThatItDeletes(ana.news());
    assertThatItDeletes(new Phone().news());
  }

  @Test
  void soIsOneWhoseChangeWaitedBehindAnotherClientsThatWentStale() throws Malformed {
    map.outbox.setOpen(false);
    ana.send(OPEN);
    var _ =
        map.outbox.add(
            new Unsaved.Held(
                parse(CLOSED), Duration.ofSeconds(5), new Put.Date(0, Optional.empty())),
            bo,
            0);
    pass(13_000);
    map.outbox.setOpen(true);
    asked.remove().save(1);

    assertThatItDeletes(ana.news());
  }

  @Test
  void aMarkerThatABrieferOneReplacedIsDeletedForThoseWhoMissedThat() {
    told(value(1, OPEN, false, 3600));
    assertThat(ana.news()).isEqualTo(bo.news()).containsExactly(OPEN);
    told(value(2, CLOSED, false, 3));
    assertThat(ana.news()).containsExactly(CLOSED);
    pass(6000);

    assertThat(ana.news()).isEmpty();
    assertThatItDeletes(bo.news());
    picture.sweep();
    assertThatItDeletes(new Phone().news());
    pass(3_600_000);
    assertThat(new Phone().news()).isEmpty();
  }

  @Test
  void theStoreRemembersThatForAServerThatIsRestarted() throws Exception {
    told(value(1, OPEN, false, 3600));
    ana.send(CLOSED);
    asked.remove().save(2);
    Change risk = asked.remove().change;
    assertThat(risk.left()).hasSeconds(3600);
    Value stored =
        new Value(
            "ops",
            risk.key(),
            stamp(3),
            "hq",
            true,
            new Payload.Text(""),
            Optional.of(risk.left()));
    told(stored);
    ana.send(OPEN);
    asked.remove().save(4);
    assertThat(asked).as("once is enough").isEmpty();

    killAndStart(stored, value(4, OPEN, false, 60));
    assertThat(ana.news()).containsExactly(OPEN);
    killAndStart(value(4, "", true, 0), stored);
    assertThatItDeletes(ana.news());
  }

  @Test
  void aDeletionStandsInTheStoreForAsLongAsItsMarkerWouldHave() throws Exception {
    told(value(1, OPEN, false, 3600));
    for (int stamp = 2; stamp <= 3; stamp++) {
      ana.send(DELETION);
      assertThat(asked.getFirst().change.left()).hasSeconds(3600);
      asked.remove().save(stamp);
    }
    pass(600_000);
    assertThatItDeletes(new Phone().news());

    killAndStart(value(3, "", true, 3000));
    assertThatItDeletes(ana.news());
  }

  @Test
  void aPositionCoversAMarkerOnlyWhileItLasts() {
    told(value(1, OPEN, false, 3600));
    heard(POSITION);
    assertThat(ana.news()).containsExactly(POSITION);
    pass(60_000);

    assertThat(ana.news()).containsExactly(OPEN);
    assertThat(new Phone().news()).containsExactly(OPEN);
  }

  @Test
  void aDeletionRemovesAPositionToo() {
    heard(POSITION);
    told(1, DELETION);
    assertThat(ana.news()).containsExactly(DELETION);
  }

  @Test
  void whatTheNodeHasLostIsUndoneOnceItHasCaughtUp() throws Malformed {
    String tent = xml("tent", "a-h-G", "h-e", "");
    String well = xml("well", "a-h-G", "h-e", "");
    told(5, DELETION);
    told(value("hq", "tent", 6, tent, false, 60));
    told(value("cy", "well", 7, well, false, 60));
    ana.news();

    map.on(new StoreEvent.SnapshotBegin("ops"));
    map.on(new StoreEvent.SnapshotEnd("ops"));
    told(1, OPEN);
    told(value("cy", "well", 7, well, false, 60));
    assertThat(ana.news()).isEmpty();

    map.on(new StoreEvent.CaughtUp("ops"));
    assertThat(ana.news())
        .satisfiesExactlyInAnyOrder(
            each -> assertThat(each).isEqualTo(OPEN),
            each -> assertThat(each).contains("t-x-d-d", "\"tent\""),
            each -> assertThat(each).contains("lost the latest changes of 2 markers"));
  }

  @Test
  void aFailedDiskIsToldAndItsRecoveryBringsANewSnapshot() {
    map.on(new StoreEvent.Failed("ops", "the disk is full"));
    assertThat(ana.news()).singleElement().asString().contains("may be out of date");
    map.on(new StoreEvent.CaughtUp("ops"));
    assertThat(watches).isOne();
  }

  @Test
  void anAlertOutwaitsItsNodeAndStandsForEverybodyUntilItIsCancelled() throws Malformed {
    for (String type : List.of("b-a-o-tbl", "b-a-o-can")) {
      String alert = xml("ana-9-1-1", type, "h-e", "");
      ana.send(alert);
      asked.remove().fail("the node is not running");
      pass(120_000);
      assertThat(asked.getFirst().change.left()).isGreaterThan(Duration.ofDays(365));
      asked.remove().save((int) nowMs);
      pass(Duration.ofDays(1).toMillis());

      assertThat(ana.news())
          .isEqualTo(new Phone().news())
          .containsExactly(parse(alert).shown().toString());
    }
  }

  private static void assertThatItDeletes(List<String> news) {
    assertThat(news).singleElement().asString().contains("t-x-d-d", "ford");
  }
}
