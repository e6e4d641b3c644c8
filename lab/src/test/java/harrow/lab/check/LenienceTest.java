package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Histories that break promise 6, and that the judge still passes. */
class LenienceTest {
  private static final String PASSED = "Expecting actual not to be empty";

  /** A member that has heard {@code rekeying} has no key to send under, whatever its view lists. */
  @Test
  @OpenBug(id = "B73", failsWith = PASSED)
  void aRekeyThatNeverEndsBreaksTheDeadline() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b', for_s = 2").at(21);
    IntStream.range(0, 3).forEach(node -> play.application(node).rekeying(21_000_000, "g"));

    assertThat(play.at(60).violations()).isNotEmpty();
  }

  /** b.0 merges with a.1 while a.0 is cut off. a.0 has nothing to merge, and takes 8 s. */
  @Test
  @OpenBug(id = "B74", failsWith = PASSED)
  void aHealOnAnotherSideExcusesNoLateSplit() {
    Play play =
        new Play(
            "at_s = 10, do = 'isolate', sites = 'b', for_s = 20",
            "at_s = 30.1, do = 'isolate', nodes = 'a.0'");
    play.at(11).view("left", 0, 1).view("right", 2);

    play.at(31).view("merged", 1, 2).at(38.1).view("alone", 0);

    assertThat(play.at(60).violations()).isNotEmpty();
  }

  /** Site b sends a third of 128 kbit/s, and takes in the rest at 4 Mbit/s. */
  @Test
  @OpenBug(id = "B74", failsWith = PASSED)
  void trafficThatComesInIsNotHeldAgainstTheWayOut() {
    List<String> keys =
        List.of(
            "link = [{uplink = 'b', kbit_s = 4000, out_kbit_s = 200}]",
            "traffic = [{groups = 'g', per_s = 40, bytes = 400}]");
    Play play = new Play(keys, "at_s = 30, do = 'crash', nodes = 'a.1'");

    assertThat(play.at(38).view("v2", 0, 2).at(60).violations()).isNotEmpty();
  }
}
