package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Report;

/** Reports of runs that had no violation, and yet one thing wrong. */
public final class Blemishes {
  private Blemishes() {}

  public static Report missedMessage() {
    Play play = new Play().at(1);
    play.send(0);
    return withoutViolations(play.at(2));
  }

  public static Report needlessView() {
    return withoutViolations(new Play().at(1).view("v2", 0, 1, 2));
  }

  private static Report withoutViolations(Play play) {
    Report report = play.report();
    assertThat(report.detail().violations()).isEmpty();
    return report;
  }
}
