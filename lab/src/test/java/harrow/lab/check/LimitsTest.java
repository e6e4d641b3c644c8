package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Report;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the network sets the deadline of a split, in which a.1 crashes at 30 s. */
class LimitsTest {
  private static final String CRASH = "at_s = 30, do = 'crash', nodes = 'a.1'";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          between = ['a', 'b'], rtt_ms = 600, jitter_ms = 50, loss_percent = 3 | 5
          between = ['a', 'b'], rtt_ms = 600, jitter_ms = 51                   | 10
          between = ['a', 'b'], loss_percent = 3.1                             | 10
          between = ['a', 'b'], rtt_ms = 1300, loss_percent = 10               | 10
          uplink = 'b', kbit_s = 64                                            | 5
          uplink = 'b', kbit_s = 63                                            | 10
          uplink = 'b', kbit_s = 32                                            | 10
          """)
  void theDeadlineHoldsOrIsDoubled(String link, int deadlineS) {
    assertDeadline(deadlineS, "link = [{" + link + "}]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "between = ['a', 'b'], rtt_ms = 1301",
        "between = ['a', 'b'], loss_percent = 10.1",
        "uplink = 'b', kbit_s = 31"
      })
  void furtherOutItLapsesForThoseBehindTheLink(String link) {
    Play play = new Play(List.of("link = [{" + link + "}]"), CRASH);
    assertThat(play.at(31).view("v2", 0).at(60).report().passed()).isTrue();
  }

  @Test
  void itGrowsByTheLargestMessagesTimeOnTheThinnestUplink() {
    assertDeadline(
        7,
        "link = [{uplink = 'a', kbit_s = 1000}, {uplink = 'b', kbit_s = 100}]",
        "traffic = [{groups = 'g', per_s = 1e-9, bytes = [100, 25000]}]");
  }

  @Test
  void butNotByOneOfABurstThatIsLongOver() {
    assertDeadline(
        5,
        "link = [{uplink = 'b', kbit_s = 100}]",
        "traffic = [{groups = 'g', per_s = 1e-9, bytes = 25000, until_s = 5}]");
  }

  @Test
  void aStretchedGroupComesToRestLater() {
    List<String> lossy = List.of("link = [{between = ['a', 'b'], loss_percent = 5}]");
    Play play = new Play(lossy, CRASH).at(31).view("v2", 0, 2);
    Report report = play.at(49).view("v3", 0, 2).at(51).view("v4", 0, 2).report();
    assertThat(report.needlessViews()).isEqualTo(1);
  }

  private static void assertDeadline(int deadlineS, String... keys) {
    assertThat(splitAfter(deadlineS - 0.01, keys).passed()).isTrue();
    assertThat(splitAfter(deadlineS + 0.01, keys).detail().violations())
        .singleElement()
        .asString()
        .contains(": " + deadlineS + " s after");
  }

  private static Report splitAfter(double seconds, String... keys) {
    return new Play(List.of(keys), CRASH).at(30 + seconds).view("v2", 0, 2).at(60).report();
  }
}
