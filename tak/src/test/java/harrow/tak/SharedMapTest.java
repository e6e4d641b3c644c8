package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Put;
import harrow.client.StoreEvent;
import harrow.tak.CotParser.Malformed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The races that real nodes seldom show, between a client's event and its saving. */
class SharedMapTest extends PlayedGroup {
  @Test
  void aKilledServerSharesWhatItHadReadInItsOrderAndOnlyOnce() throws Malformed, IOException {
    String chat = xml("1", "b-t-f", "h-e", "gö\nnow");
    new Wire().send(OPEN + chat + CLOSED);
    killAndStart();
    asked.remove().save(1);
    asked.remove().save(2);
    assertThat(asked).isEmpty();
    assertThat(bo.news()).containsExactly(chat, CLOSED);

    killAndStart();
    assertThatNothingIsLeft();
  }

  @Test
  void aChangeBearsTheTimeOfItsReadingAndTheStampThatItSawHoweverLateItIsPut() throws Exception {
    told(7, CLOSED);
    pass(5000);
    ana.send(OPEN);
    Put.Date date = asked.getFirst().change.date();
    assertThat(date.atMs()).isEqualTo(5000);
    assertThat(date.after()).hasValue(stamp(7));

    asked.remove().fail("the node is not running");
    told(8, CLOSED);
    pass(3000);
    assertThat(asked.remove().change.date()).isEqualTo(date);

    wallLeadMs = -3_600_000;
    killAndStart(value(9, CLOSED, false, 60));
    assertThat(asked.remove().change.date()).isEqualTo(date);
  }

  /** The store ranks a put by its date, as {@code DatedPutTest} shows. */
  @ParameterizedTest
  @CsvSource({"-3600000, true", "-1000, true", "1000, false", "60000, false"})
  void whatItHadReadUndoesOnlyChangesThatAreOlder(int rivalLaterMs, boolean wins) throws Exception {
    int readMs = 7_200_000;
    pass(readMs);
    ana.send(OPEN);
    nowMs += 30_000;
    killAndStart();
    killAndStart(value(readMs + rivalLaterMs, CLOSED, false, 30));
    map.on(new StoreEvent.CaughtUp("ops"));

    Asked put = asked.remove();
    assertThat(put.change.date()).isEqualTo(new Put.Date(readMs, Optional.empty()));
    put.save(readMs);

    assertThat(bo.news()).containsExactly(wins ? OPEN : CLOSED);
    assertThatNothingIsLeft();
  }

  @Test
  void afterARebootTheWallClockDatesAChangeAndDoesNotExpireIt() throws Exception {
    ana.send(OPEN);
    boot = "second";
    nowMs = 9000;
    wallLeadMs = 3_600_000;
    killAndStart();

    assertThat(asked.getFirst().change.date().atMs()).isEqualTo(-3_600_000);
    assertThat(asked.getFirst().change.left()).hasSeconds(51);
  }

  @Test
  void aChangeNamesTheStampOfTheOneBeforeItEvenAcrossAKill() throws Exception {
    ana.send(OPEN);
    ana.send(CLOSED);
    asked.remove().save(4);
    assertThat(asked.remove().change.date().after()).hasValue(stamp(4));

    killAndStart(value("hq", "ford", 4, OPEN, false, 60));
    assertThat(asked.remove().change.date().after()).hasValue(stamp(4));

    killAndStart(value("hq", "ford", 5, OPEN.replace("open", "of a second server"), false, 60));
    assertThat(asked.remove().change.date().after()).isEmpty();
  }

  /** B2772. */
  @Test
  void whatASecondServerHeldIsSharedByWhicheverStartsNext() throws Exception {
    ana.send(CLOSED);
    disk.close();
    Files.move(directory.resolve("1"), directory.resolve("2"));
    killAndStart();
    assertThat(asked).map(each -> each.change.text()).containsExactly(CLOSED);

    killAndStart();
    assertThat(asked).hasSize(1);
    asked.remove().save(1);
    killAndStart();
    assertThat(asked).isEmpty();
  }

  @Test
  void whatAnEarlierReleaseHasLeftIsShared() throws IOException {
    try (var files = Files.list(Path.of("src/test/resources/ae18ae94/unsaved"))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve("1").resolve(file.getFileName()));
      }
    }
    nowMs = 100_000;
    wallLeadMs = 1_799_595_688_206L + 30_000 - nowMs;
    killAndStart();

    assertThat(asked)
        .map(each -> each.change)
        .satisfiesExactly(
            chat -> assertThat(chat.text()).contains("gö now"),
            marker -> assertThat(marker.date()).isEqualTo(new Put.Date(70_000, Optional.empty())),
            alert -> assertThat(alert.left()).isGreaterThan(Duration.ofDays(365)));
  }

  @Test
  void aChangeThatWentStaleWhileItWaitedStillRemovesWhatItReplaced() throws Malformed {
    told(value(1, OPEN, false, 3600));
    ana.send(CLOSED);
    while (asked.poll() instanceof Asked put) {
      put.fail("the node is not running");
    }
    pass(60_000);

    assertThat(asked.getFirst().change.text()).isEmpty();
    assertThat(asked.getFirst().change.left()).hasSeconds(3540);
    asked.remove().save(2);
    assertThat(bo.news()).singleElement().asString().contains("t-x-d-d");
  }

  @Test
  void pingsThatComeTogetherAreEachAnswered() {
    assertThat(new Wire().send(PING.repeat(3)).news().split("takPong", -1)).hasSize(4);
  }

  @Test
  void whatWentStaleOrWasCutShortMeanwhileIsLogged() throws Malformed, IOException {
    ana.send(OPEN);
    Files.writeString(directory.resolve("1/2.cot"), "1\n0\n60000\n0\n<event");
    nowMs += 60_000;
    killAndStart();

    assertThat(String.join("\n", log)).contains("2.cot was cut short", "ford went stale");
    assertThatOnlyAClearingIsLeft();
  }

  /** The outbox's size leaves out a stale change, which stays until its clearing is saved. */
  private void assertThatOnlyAClearingIsLeft() throws IOException {
    assertThat(map.outbox.size()).isZero();
    assertThat(asked).map(each -> each.change.text()).containsExactly("");
    asked.remove().save(1);
    assertThatNothingIsLeft();
  }

  private void assertThatNothingIsLeft() throws IOException {
    assertThat(map.outbox.size()).isZero();
    map.outbox.retryAll();
    assertThat(asked).isEmpty();
    assertThat(disk.read()).isEmpty();
  }

  @Test
  void aSenderIsWarnedAtOnceIfTheServersOwnDiskFails() throws Malformed, IOException {
    Files.move(directory.resolve("1"), directory.resolve("gone"));
    ana.send(OPEN);
    pass(1000);

    assertThat(ana.notices).singleElement().asString().contains("send it again");
  }

  @Test
  void aSenderThatWasShownARivalGetsItsWinnerBack() throws Malformed {
    ana.send(OPEN);
    told(1, CLOSED);
    assertThat(ana.news()).containsExactly(CLOSED);
    asked.remove().save(2);

    assertThat(ana.news()).containsExactly(OPEN);
  }

  @Test
  void aMarkerThatACrashLeftInDoubtIsShownOnceAndNotEchoed() throws Malformed {
    ana.send(OPEN);
    asked.remove().fail("the node is not running");
    told(1, OPEN);
    assertThat(bo.news()).containsExactly(OPEN);
    map.outbox.retryAll();
    asked.remove().save(2);
    told(2, OPEN);

    assertThat(bo.news()).isEmpty();
    assertThat(ana.news()).isEmpty();
  }

  @Test
  void aRetryDoesNotUndoALaterChange() throws Malformed {
    ana.send(OPEN);
    ana.send(CLOSED);
    asked.remove().fail("the disk is full");
    assertThat(asked).isEmpty();
    pass(1000);
    asked.remove().save(2);
    assertThat(asked).isEmpty();
    told(1, OPEN);

    assertThat(bo.news()).containsExactly(CLOSED);
  }

  @Test
  void newChatDoesNotOvertakeALineThatWaitsForARetry() throws Malformed {
    String first = xml("1", "b-t-f", "h-e", "go");
    String second = xml("2", "b-t-f", "h-e", "stop");
    ana.send(first);
    asked.remove().fail("the node is not running");
    ana.send(second);
    map.outbox.retryAll();
    asked.remove().save(0);
    asked.remove().save(0);

    assertThat(bo.news()).containsExactly(first, second);
    assertThat(ana.news()).isEmpty();
  }

  @Test
  void aSenderIsToldOfAMarkerThatCannotBeSaved() throws Malformed, IOException {
    ana.send(OPEN);
    asked.remove().fail("the disk is full");
    pass(10_000);
    asked.remove().fail("the disk is full");
    pass(50_000);

    assertThat(ana.notices)
        .satisfiesExactly(
            first -> assertThat(first).contains("ford is not shared yet", "the disk is full"),
            last -> assertThat(last).contains("ford went stale"));
    assertThatOnlyAClearingIsLeft();
    assertThat(bo.news()).isEmpty();
  }

  @Test
  void aDeletionOutwaitsItsOwnStaleTime() throws Malformed {
    map.on(new StoreEvent.Changed(value(1, OPEN, false, 3600)));
    ana.send(DELETION);
    asked.remove().fail("the node is not running");
    pass(120_000);
    asked.remove().save(2);
    assertThat(bo.news()).containsExactly(DELETION);
  }

  @Test
  void aPongWaitsUntilEachEarlierEventIsSaved() {
    Wire wire = new Wire().send(OPEN + xml("tent", "a-h-G", "h-e", "") + PING);
    Asked ford = asked.remove();
    asked.remove().save(1);
    assertThat(wire.news()).isEmpty();
    assertThat(new Wire().send(PING).news()).contains("takPong");

    wire.send(xml("later", "a-h-G", "h-e", ""));
    ford.save(2);
    assertThat(wire.news()).contains("takPong");
  }

  @Test
  void aPongFollowsTheNoticeOfAnEventThatIsNotSaved() {
    Wire wire = new Wire().send(OPEN + PING);
    asked.remove().fail("the disk is full");
    assertThat(wire.news()).isEmpty();
    pass(10_000);
    assertThat(wire.news()).containsSubsequence("ford is not shared yet", "takPong");
  }

  @Test
  void aServerThatStopsTellsWhatItHasNotSaved() throws Malformed {
    ana.send(OPEN);
    bo.send(xml("tent", "a-h-G", "h-e", ""));
    asked.remove().save(1);
    assertThat(map.outbox.abandon()).isOne();
    assertThat(ana.notices).isEmpty();
    assertThat(bo.notices).singleElement().asString().contains("tent may not have been shared");
  }

  @Test
  void noticesThatAreLeftOutAreCounted() {
    Wire wire = new Wire();
    for (int i = 0; i < 100; i++) {
      wire.send(xml("m" + i, "a-h-G", "h-e", ""));
      asked.remove().fail("the disk is full");
    }
    pass(10_000);
    assertThat(wire.news()).contains("36 notices");
  }

  @Test
  void aSlowClientLearnsOfADeletionThatHasGoneStale() {
    told(1, OPEN);
    bo.news();
    map.on(new StoreEvent.Changed(value(2, DELETION, false, 1)));
    pass(30_000);

    assertThat(bo.news()).containsExactly(DELETION);
  }

  @Test
  void aMarkerThatARevocationVoidsIsDeleted() throws Malformed {
    told(5, OPEN);
    map.on(new StoreEvent.Dropped("ops", "tak/ford", stamp(5)));
    map.on(new StoreEvent.Changed(value(5, CLOSED, true, 60)));

    assertThat(parse(bo.news().getFirst()).kind()).isEqualTo(Cot.Kind.DELETION);
  }

  @Test
  void aPositionThatComesBackLateDoesNotMoveItsUnitBack() throws Malformed {
    String here = xml("ana", "a-f-G", "m-g", "here");
    String there = xml("ana", "a-f-G", "m-g", "there");
    ana.send(here);
    ana.send(there);
    heard(here);

    assertThat(bo.news()).containsExactly(there);
    assertThat(ana.news()).isEmpty();
    pass(60_000);
    assertThat(new Phone().news()).isEmpty();
  }

  @Test
  void whatAnotherProgramHasAddressedIsNotShown() {
    String address = "<marti><dest callsign='maria'/></marti>";
    heard(xml("unit", "a-f-G", "m-g", address));
    told(1, xml("ford", "a-h-G", "h-e", address));

    assertThat(bo.news()).isEmpty();
  }
}
