package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PairKeyTest {
  private static final byte[] STATEMENT = new byte[Hash.BYTES];

  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final Identity ana = authority.issue("ana", List.of("ops"), entropy);
  private final Identity bo = authority.issue("bo", List.of("ops"), entropy);
  private final PairKey atAna = new PairKey(ana, bo.credential());

  @Test
  void eachEndKnowsWhatTheOtherWouldSay() {
    assertThat(atAna.expectedTag(STATEMENT))
        .isEqualTo(new PairKey(bo, ana.credential()).tag(STATEMENT));
  }

  @Test
  void aTagCannotBeReflectedToItsMaker() {
    assertThat(atAna.expectedTag(STATEMENT)).isNotEqualTo(atAna.tag(STATEMENT));
  }

  @Test
  void aThirdDeviceCannotMakeIt() {
    Identity cy = authority.issue("cy", List.of("ops"), entropy);
    assertThat(atAna.expectedTag(STATEMENT))
        .isNotEqualTo(new PairKey(cy, ana.credential()).tag(STATEMENT));
  }
}
