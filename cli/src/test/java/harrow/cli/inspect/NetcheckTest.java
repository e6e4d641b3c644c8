package harrow.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.client.Status;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What netcheck takes its arguments to mean at Ana's node, which has a link to Ben, and an old one
 * to Dee.
 */
class NetcheckTest {
  private static final Map<String, String> VIEW =
      Map.of(
          "ana",
          "192.0.2.1:7400",
          "ben",
          "192.0.2.2:7400",
          "cho",
          "192.0.2.3:7400",
          "dee",
          "192.0.2.4:7400");

  private final Status status =
      new Status(
          "ana",
          "",
          new Status.Uplink(0, false),
          "0.0.0.0:7400",
          "",
          List.of(),
          List.of(
              new Status.Group(
                  "ops", "open", "v", "k", List.of(), List.of(), 0, "", List.of(), List.of(),
                  VIEW)),
          List.of(
              new Status.Peer("ben", "", "192.0.2.9:7400", "up", 1, 1452, List.of()),
              new Status.Peer("dee", "", "192.0.2.9:7400", "idle", 1, 1452, List.of())),
          List.of(),
          Map.of(),
          Map.of(),
          List.of(),
          Map.of());

  @Test
  void aNameIsWhereItsLinkLeadsOrElseWhereTheViewSays() throws IOException {
    assertThat(NetcheckCommand.resolve(status, "ben")).isEqualTo("192.0.2.9:7400");
    assertThat(NetcheckCommand.resolve(status, "cho")).isEqualTo("192.0.2.3:7400");
  }

  @Test
  void theViewAlsoSaysWhereOneIsWhoseAddressAnotherHasNow() throws IOException {
    assertThat(NetcheckCommand.resolve(status, "dee")).isEqualTo("192.0.2.4:7400");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "0.0.0.0:7400", "127.0.0.1"})
  void theNodeItselfIsRefused(String target) {
    assertThatThrownBy(() -> NetcheckCommand.resolve(status, target))
        .hasMessageContaining("is this node");
  }

  @Test
  void soIsAPortAloneButNotAnotherPortOfThisMachine() throws IOException {
    assertThatThrownBy(() -> NetcheckCommand.resolve(status, "7400"))
        .hasMessageContaining("a port alone");
    assertThat(NetcheckCommand.resolve(status, "127.0.0.1:7401")).isEqualTo("127.0.0.1:7401");
  }
}
