package harrow.protocol.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.api.Neighbour;
import harrow.protocol.wire.Reader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** X10: the members that carry a tunnel can neither read it nor speak in it. */
class TunnelEndTest {
  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final Identity ana = ca.issue("ana", List.of("ops"), entropy);
  private final Identity bo = ca.issue("bo", List.of("ops"), entropy);
  private final Identity between = ca.issue("cy", List.of("ops"), entropy);
  private final TunnelEnd caller = end(true, 1);
  private final TunnelEnd called = end(false, 1);

  @Test
  void aPieceOpensOnlyAtTheOtherEndAndUnchanged() {
    assertThat(called.accept(new Reader(caller.greeting(ana)), ana.credential())).isTrue();
    assertThat(caller.accept(new Reader(called.greeting(bo)), bo.credential())).isTrue();
    byte[] piece = "avoid the ford".getBytes(ISO_8859_1);
    byte[] sealed = caller.seal(piece);

    assertThat(new String(sealed, ISO_8859_1)).doesNotContain("ford");
    assertThat(called.open(new Reader(sealed))).isEqualTo(piece);
    assertThat(caller.open(new Reader(sealed))).isNull();
    sealed[3] ^= 1;
    assertThat(called.open(new Reader(sealed))).isNull();
  }

  @Test
  void aGreetingCountsOnlyFromThatDeviceAndForThatCall() {
    assertThat(called.accept(new Reader(caller.greeting(between)), ana.credential())).isFalse();
    assertThat(called.accept(new Reader(end(true, 2).greeting(ana)), ana.credential())).isFalse();
    assertThat(called.accept(new Reader(end(true, 1).greeting(ana)), ana.credential())).isTrue();
    assertThat(caller.accept(new Reader(called.greeting(bo)), bo.credential())).isFalse();
  }

  private TunnelEnd end(boolean isCaller, int terms) {
    return new TunnelEnd(
        new Neighbour(1, "far", Neighbour.Way.TUNNEL),
        isCaller,
        new byte[] {(byte) terms},
        entropy);
  }
}
