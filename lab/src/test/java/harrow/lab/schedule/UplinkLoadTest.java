package harrow.lab.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an uplink of 100 kbit/s is good for. */
class UplinkLoadTest {
  @ParameterizedTest
  @CsvSource({"50, WITHIN", "51, STRETCHED", "100, STRETCHED", "101, LAPSED"})
  void eachGroupNeedsTwoKilobits(int groups, Grade expected) {
    assertThat(grade("", groups, "per_s = 1")).isEqualTo(expected);
  }

  /** Each of the two sites sends half. */
  @ParameterizedTest
  @CsvSource({"99, WITHIN", "100, STRETCHED", "199, STRETCHED", "200, LAPSED"})
  void trafficMayFillLessThanHalfOfEachDirection(int kbitS, Grade expected) {
    assertThat(grade("", 1, "per_s = " + kbitS)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"49, WITHIN", "51, STRETCHED", "99, STRETCHED", "101, LAPSED"})
  void ifOneMemberSendsItAllThenAllGoesOneWay(int kbitS, Grade expected) {
    assertThat(grade("", 1, "sender_skew = 20, per_s = " + kbitS)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "queue_ms = 2000, WITHIN",
    "queue_ms = 2001, LAPSED",
    "out_kbit_s = 63, STRETCHED",
    "out_kbit_s = 1000, WITHIN"
  })
  void itsQueueAndItsSlowerDirectionCount(String key, Grade expected) {
    assertThat(grade(", " + key, 1, "per_s = 1")).isEqualTo(expected);
  }

  @Test
  void perishableTrafficDoesNotCount() {
    assertThat(grade("", 1, "per_s = 1000, hold_ms = 500")).isEqualTo(Grade.WITHIN);
  }

  private static Grade grade(String uplinkKeys, int groups, String trafficKeys) {
    String scenario =
        """
        name = "uplink"
        seed = 1
        duration_s = 10
        site = [{name = "a", nodes = 1}, {name = "b", nodes = 1}]
        link = [{uplink = "b", kbit_s = 100 %s}]
        group = [{name = "g", count = %d, size = 2, from = "*"}]
        traffic = [{groups = "*", bytes = 125, %s}]
        """
            .formatted(uplinkKeys, groups, trafficKeys);
    return Situation.initial(Plan.of(ScenarioParser.parse(scenario), 1)).grade(0, 1);
  }
}
