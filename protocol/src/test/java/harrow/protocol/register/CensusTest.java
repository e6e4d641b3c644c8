package harrow.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CensusTest {
  private final Map<String, Integer> devices = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 17, 300, 4000})
  void noNewcomerStandsInForADeviceThatItCounts(int count) {
    enrol("old-", count);
    Census census = Census.of(devices);
    enrol("new-", count);
    assertThat(census.isCoveredBy(devices, List.of())).isTrue();

    devices.remove("old-0");
    assertThat(census.isCoveredBy(devices, List.of("stranger"))).isFalse();
    assertThat(census.isCoveredBy(devices, List.of("stranger", "old-0"))).isTrue();
  }

  @Test
  void aLeaveAccountsForAJoinOnlyIfItIsTheLater() {
    enrol("other-", 20);
    devices.put("dan", 3);
    Census census = Census.of(devices);

    devices.put("dan", 2);
    assertThat(census.isCoveredBy(devices, List.of())).isFalse();
    devices.put("dan", 4);
    assertThat(census.isCoveredBy(devices, List.of())).isTrue();
  }

  private void enrol(String prefix, int count) {
    for (int i = 0; i < count; i++) {
      devices.put(prefix + i, 1);
    }
  }
}
