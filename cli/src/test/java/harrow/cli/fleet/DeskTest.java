package harrow.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Status;
import harrow.crypto.Revocation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeskTest {
  @Test
  void aDeviceThatWasKeptAtItsDeputysEndIsNotRevokedThoughThisNodeHasNotSeenItSince() {
    Map<String, Integer> upTo = Map.of("kept", 1098, "lost", Revocation.FOR_EVER);
    Status status =
        new Status(
            "hq",
            "",
            null,
            "",
            "",
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of("kept", "lost"),
            upTo,
            Map.of(),
            List.of(),
            Map.of(),
            List.of());

    assertThat(List.of("kept", "lost", "other"))
        .filteredOn(it -> Desk.isRevoked(status, it))
        .containsExactly("lost");
  }
}
