package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A new address or a move counts as a heal. */
@ParameterizedClass
@ValueSource(strings = {"do = 'readdress'", "do = 'move', to = 'a'"})
class NewAddressesTest {
  private final Play play;

  NewAddressesTest(String action) {
    play = new Play("at_s = 20, nodes = 'b.0', " + action);
  }

  @Test
  void itMayEndNoView() {
    Report report = play.at(40).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.healMs().judged()).isEqualTo(1);
    assertThat(report.healMs().max()).isZero();
  }

  @Test
  void orBeASplitAndAHealWithinTenSeconds() {
    Report report = partedUntil(29).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.healMs().max()).isEqualTo(9000);
  }

  @Test
  void butNoLonger() {
    assertThat(partedUntil(30.5).violations())
        .singleElement()
        .asString()
        .contains("10 s after", "30.500 s");
  }

  private Play partedUntil(double seconds) {
    return play.at(22).view("left", 0, 1).view("right", 2).at(seconds).view("v2", 0, 1, 2).at(40);
  }
}
