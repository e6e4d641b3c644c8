package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.Outcome;
import harrow.lab.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stalled client, or a link on which the deadlines lapse, excuses b.0 and nobody else. */
class ExcusesTest {
  private static final String STALL = "at_s = 1, do = 'stall', nodes = 'b.0'";
  private static final String LOSS =
      "at_s = 1, do = 'degrade', between = ['a', 'b'], loss_percent = 20";
  private static final String CRASH = "at_s = 20, do = 'crash', nodes = 'a.1'";

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void theOthersAreStillHeldToTheDeadline(String excuse) {
    assertThat(new Play(excuse, CRASH).at(25.5).view("v2", 0, 2).at(40).violations())
        .singleElement()
        .asString()
        .contains("5 s after \"crash a.1\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void anExcuseThatComesAndGoesDoesNotStopTheOthersClock(String excuse) {
    String flapping = excuse + ", for_s = 2, every_s = 4, until_s = 60";
    assertThat(new Play(flapping, CRASH).at(30.5).view("v2", 0, 2).at(60).violations())
        .singleElement()
        .asString()
        .contains("since \"crash a.1\"");
    assertThat(new Play(flapping, CRASH).at(29.5).view("v2", 0).at(60).violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void theExcusedMemberNeedNotInstallTheView(String excuse) {
    Play play = new Play(excuse, CRASH).at(22);
    Report report =
        play.install(0, "v2", "key", play.members(0, 2), play.members(0, 2)).at(40).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.splitMs().max()).isEqualTo(2000);
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void itMayComeAndGo(String excuse) {
    Play play = new Play(excuse).at(20).view("v2", 0, 1).at(25).view("v3", 0, 1, 2);
    Report report = play.at(30).view("alone", 2).at(35).view("v4", 0, 1, 2).at(40).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.evictions()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void nobodyElseMay(String excuse) {
    Report report = new Play(excuse).at(20).view("v2", 0, 2).at(40).report();
    assertThat(report.needlessViews()).isEqualTo(1);
    assertThat(report.evictions()).isEqualTo(1);
    assertThat(report.detail().violations()).singleElement().asString().contains("untouched");
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void aViewThatChangesNobodyIsStillNeedless(String excuse) {
    assertThat(new Play(excuse).at(20).view("v2", 0, 1, 2).report().needlessViews()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void onceItIsCutOffItMustBeLeftOut(String excuse) {
    assertThat(new Play(excuse, "at_s = 20, do = 'isolate', sites = 'b'").at(40).violations())
        .anyMatch(violation -> violation.contains("5 s after \"isolate b\", a side of 2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {STALL, LOSS})
  void theOthersSendsAreStillOwedAnOutcome(String excuse) {
    Play play = new Play(excuse).at(2);
    play.send(0);
    assertThat(play.at(20).violations()).singleElement().asString().contains("never had an");
  }

  @Test
  void aLinkThatOnlyStretchesTheDeadlinesExcusesNoPartial() {
    assertThat(resendsOfAPartial(LOSS)).isZero();
    assertThat(resendsOfAPartial(LOSS.replace("20", "10"))).isEqualTo(1);
  }

  private static long resendsOfAPartial(String degrade) {
    Play play = new Play(degrade).at(2);
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1).outcome(message, Outcome.partial("v1", 1, play.members(2)));
    return play.report().messages().resent();
  }
}
