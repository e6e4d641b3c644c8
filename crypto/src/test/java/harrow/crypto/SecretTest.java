package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SecretTest {
  private static final HexFormat HEX = HexFormat.of();

  private final Secret secret = Secret.random(Entropy.seeded(1));

  @Test
  void agreementMatchesRfc7748() {
    Secret alice =
        Secret.of(HEX.parseHex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
    Secret bob =
        Secret.of(HEX.parseHex("5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb"));
    assertThat(alice.agree(bob.blind()).orElseThrow().bytes())
        .isEqualTo(
            HEX.parseHex("4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742"));
  }

  @Test
  void badPublicKeysGiveNothing() {
    assertThat(secret.agree(new byte[32])).isEmpty();
    assertThat(secret.agree(new byte[] {9})).isEmpty();
  }

  @Test
  void noTwoWaysOfDerivingCoincide() {
    byte[] b = {'b'};
    byte[] c = {'c'};
    assertThat(
            Stream.of(
                    secret.derive("a").bytes(),
                    secret.derive("ab").bytes(),
                    secret.derive("a", b).bytes(),
                    secret.derive("a", b, new byte[0]).bytes(),
                    secret.derive("a", b, c).bytes(),
                    secret.derive("a", new byte[] {'b', 'c'}).bytes(),
                    secret.fingerprint("a"),
                    secret.authenticate("a"),
                    secret.authenticate("derive a"))
                .map(HEX::formatHex))
        .doesNotHaveDuplicates();
  }

  @Test
  void erasingEndsAllUseAndSparesCopies() {
    byte[] blinded = secret.blind();
    Secret copy = secret.copy();
    secret.erase();

    assertThatIllegalStateException().isThrownBy(secret::blind);
    assertThatIllegalStateException().isThrownBy(() -> secret.derive("a"));
    assertThat(copy.blind()).isEqualTo(blinded);
  }

  @Test
  void aMarkPassesToWhatIsDerivedOrCopiedAndToNothingElse() {
    assertThat(new Aead(secret.derive("a")).origin()).isZero();
    long mark = secret.mark();

    assertThat(mark).isNotZero().isNotEqualTo(secret.derive("a").mark());
    assertThat(new Aead(secret.derive("a").copy().derive("b")).origin()).isEqualTo(mark);
    assertThat(new Aead(Secret.of(secret.fingerprint("a"))).origin()).isZero();
  }

  @Test
  void aCipherOutlivesItsSecretAndBindsLaneAndCounter() {
    Aead aead = new Aead(secret);
    Aead same = new Aead(secret);
    secret.erase();
    byte[] none = {};
    byte[] sealed = new byte[Aead.TAG_BYTES];
    aead.seal(1, 2, none, 0, 0, none, 0, 0, sealed, 0);

    assertThat(same.open(1, 2, none, 0, 0, sealed, 0, sealed.length, none, 0)).isTrue();
    assertThat(same.open(2, 2, none, 0, 0, sealed, 0, sealed.length, none, 0)).isFalse();
    assertThat(same.open(1, 3, none, 0, 0, sealed, 0, sealed.length, none, 0)).isFalse();
    assertThat(same.open(1, 2, none, 0, 0, sealed, 0, sealed.length - 1, none, 0)).isFalse();
    aead.erase();
    assertThatIllegalStateException()
        .isThrownBy(() -> aead.seal(1, 3, none, 0, 0, none, 0, 0, sealed, 0));
  }
}
