package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReturnPathsTest {
  private static final Address PEER = Address.v4(9, 7400);
  private static final Address USUAL = Address.v4(1, 0);
  private static final Address SECOND = Address.v4(2, 0);

  private long nowUs;
  private final ReturnPaths paths = new ReturnPaths(_ -> Optional.of(USUAL), () -> nowUs);

  @Test
  void theKernelChoosesUnlessThePeerDialledAnotherAddress() {
    paths.heard(PEER, SECOND, 1);
    assertThat(paths.to(PEER).isUsual()).isFalse();
    assertThat(paths.to(PEER).local).isEqualTo(SECOND);
    paths.heard(PEER, USUAL, 1);
    assertThat(paths.to(PEER).isUsual()).isTrue();
  }

  @Test
  void aPathIsInDoubtOnlyWhileSendsGoUnanswered() {
    paths.heard(PEER, SECOND, 1);
    nowUs += 10 * ReturnPaths.DOUBT_US;
    assertThat(paths.to(PEER).noteSendAndDoubt()).isFalse();
    nowUs += ReturnPaths.DOUBT_US;
    assertThat(paths.to(PEER).noteSendAndDoubt()).isTrue();
    paths.heard(PEER, SECOND, 1);
    assertThat(paths.to(PEER).noteSendAndDoubt()).isFalse();
  }
}
