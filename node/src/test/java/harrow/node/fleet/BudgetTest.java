package harrow.node.fleet;

import static harrow.node.fleet.Region.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.fleet.Region.Device;
import harrow.testing.OpenBug;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an idle camp of four pays for being part of a fleet with two coordinators. */
class BudgetTest {
  /** A signature, the seal and the headers of a message. */
  private static final int ENVELOPE_BYTES = 150;

  private record Cost(long uplinkBytes, long reportBytesAMinute) {}

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsUplinkCarriesUnderATenthMoreAndADeviceReportsUnder100BytesAMinute(boolean metered) {
    Cost without = costOfARound(metered, false);
    Cost with = costOfARound(metered, true);
    IO.println("metered " + metered + ": " + without + ", and in a fleet " + with);

    assertThat(with.uplinkBytes).isLessThan(without.uplinkBytes * 11 / 10);
    assertThat(with.reportBytesAMinute).isBetween(1L, 99L);
  }

  /** Each fleet group's root sends its claim to the backbone's, wherever that is (D3). */
  @Test
  @OpenBug(id = "B1880", failsWith = "the uplink of")
  void soItIsAtEachOfManySites() {
    Map<String, Long> without = uplinksOfManySites(false);

    uplinksOfManySites(true)
        .forEach((site, bytes) ->
            assertThat(bytes).as("the uplink of " + site).isLessThan(without.get(site) * 11 / 10));
  }

  private Map<String, Long> uplinksOfManySites(boolean inFleet) {
    try (Region region = new Region(dir.resolve("fleet-" + inFleet), 1)) {
      for (int i = 0; i < 30; i++) {
        region.add("device-" + i, "site-" + i).reports = inFleet;
      }
      region.start();
      region.run(2 * MINUTE);
      region.uplinkBytes.clear();
      region.run(MINUTE);
      return region.uplinkBytes;
    }
  }

  private Cost costOfARound(boolean metered, boolean inFleet) {
    try (Region region = new Region(dir.resolve("fleet-" + inFleet), 1)) {
      List<Device> all = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        all.add(i < 4 ? region.add("hq-" + i, "hq", "fleet.*") : region.add("camp-" + i, "camp"));
        all.getLast().metered = metered && i >= 4;
        all.getLast().reports = inFleet;
        all.getLast().coordinates = inFleet && i < 2;
      }
      region.start();
      region.run(5 * MINUTE);
      region.uplinkBytes.clear();
      all.getLast().originated.clear();

      region.run(Rounds.PERIOD_US);

      long reported =
          all.getLast().originated.stream()
              .mapToLong(message -> message.payload().bytes().length + ENVELOPE_BYTES)
              .sum();
      return new Cost(region.uplinkBytes.get("camp"), reported * MINUTE / Rounds.PERIOD_US);
    }
  }
}
