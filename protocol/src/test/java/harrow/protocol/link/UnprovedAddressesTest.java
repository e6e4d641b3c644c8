package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Status.Reach;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnprovedAddressesTest {
  private static final Address PEER = Address.v4(0x0a000001, 7400);

  private final UnprovedAddresses addresses = new UnprovedAddresses();

  @ParameterizedTest
  @EnumSource(names = {"REFUSES_US", "NAME_TAKEN"})
  void aPeerThatRefusesUsIsNotCalledDeafUntilItStopsAnswering(Reach refusal) {
    addresses.refused(0, PEER, refusal);
    addresses.refused(SECOND, PEER, Reach.ONE_WAY);
    assertThat(reachAt(SECOND)).isEqualTo(refusal);

    addresses.dialled(2 * SECOND, PEER);
    addresses.refused(5 * SECOND, PEER, Reach.ONE_WAY);
    assertThat(reachAt(5 * SECOND)).isEqualTo(Reach.ONE_WAY);
  }

  private Reach reachAt(long nowUs) {
    return addresses.beside(List.of(), nowUs).getFirst().reach();
  }
}
