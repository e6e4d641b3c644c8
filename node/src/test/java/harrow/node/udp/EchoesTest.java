package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.LocalNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EchoesTest {
  private static final long GAP_US = 3_000_000;
  private static final LocalNetwork LAN = new LocalNetwork(Addresses.parse("192.168.1.11"), 24);

  private final List<String> warnings = new ArrayList<>();
  private final Echoes echoes = new Echoes(warnings::add);

  @Test
  void knocksThatNeverReturnShowAFirewallUntilOneDoes() {
    for (int knock = 0; knock < 5; knock++) {
      echoes.onSent(LAN, knock * GAP_US);
      echoes.onCycleEnd();
    }
    assertThat(warnings).singleElement().asString().contains("firewall", "7400");
    assertThat(echoes.trouble(5 * GAP_US)).isPresent();

    echoes.onHeard(LAN.address());

    assertThat(echoes.trouble(5 * GAP_US)).isEmpty();
  }

  @Test
  void aNodeThatHasNotReadItsSocketBlamesNothing() {
    for (int knock = 0; knock < 5; knock++) {
      echoes.onSent(LAN, knock * GAP_US);
    }
    assertThat(warnings).isEmpty();
  }

  @Test
  void norDoesOneWhoseKnocksHaveHadNoTimeToReturn() {
    for (int knock = 0; knock < 5; knock++) {
      echoes.onSent(LAN, knock);
      echoes.onCycleEnd();
    }
    assertThat(warnings).isEmpty();
  }
}
