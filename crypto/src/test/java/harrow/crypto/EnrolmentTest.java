package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class EnrolmentTest {
  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final Authority authority = ca.authority();
  private final Identity ann = ca.issue("ann", List.of("ops-*", "medics"), entropy);

  @Test
  void aCredentialCarriesItsNameAndGrants() {
    Credential checked = authority.check(ann.credential().encode()).orElseThrow();
    assertThat(checked.name()).isEqualTo("ann");
    assertThat(List.of("ops-1", "medics")).allMatch(checked::grants);
    assertThat(List.of("ops", "medics-2", "command")).noneMatch(checked::grants);
    assertThat(checked.dhKey()).isEqualTo(ann.dhSecret().blind());
  }

  @Test
  void aSignatureIsGoodForOneSignerLabelAndMessage() {
    byte[] message = {1};
    byte[] signature = ann.sign("install", message);
    assertThat(ann.credential().verify("install", message, signature)).isTrue();
    assertThat(ann.credential().verify("leave", message, signature)).isFalse();
    assertThat(ann.credential().verify("install", new byte[] {2}, signature)).isFalse();
    assertThat(ann.credential().verify("install", message, new byte[3])).isFalse();
    assertThat(
            ca.issue("bob", List.of(), entropy).credential().verify("install", message, signature))
        .isFalse();
  }

  @Test
  void noStatementSurvivesAChange() {
    assertFragile(ann.credential().encode(), authority::check);
    assertFragile(ca.revoke("ann").encode(), authority::checkRevocation);
    assertFragile(DeviceKey.create(entropy).request("bob").encode(), KeyRequest::check);
  }

  @Test
  void anotherAuthorityAcceptsNothing() {
    Authority other = CertificateAuthority.create(entropy).authority();
    assertThat(other.check(ann.credential().encode())).isEmpty();
    assertThat(other.checkRevocation(ca.revoke("ann").encode())).isEmpty();
  }

  @Test
  void aRevocationCoversAllThatItsNameHadAndNoOtherName() {
    Credential spare = ca.signAgain("ann", List.of("*"));
    Credential bob = ca.issue("bob", List.of(), entropy).credential();
    Revocation revocation = ca.revoke("ann");

    assertThat(List.of(ann.credential(), spare)).allMatch(revocation::covers);
    assertThat(revocation.covers(bob)).isFalse();
  }

  @Test
  void aRevokedNameIsNeverUsedAgain() {
    ca.issue("ann-2", List.of(), entropy);
    ca.revoke("ann");

    List<ThrowingCallable> uses =
        List.of(
            () -> ca.issue("ann", List.of(), entropy),
            () -> ca.signAgain("ann", List.of()),
            () -> ca.widen(ann.credential(), List.of("boats")),
            () -> ca.appoint(List.of("ann"), List.of("ops"), entropy));
    uses.forEach(use ->
        assertThatIllegalArgumentException()
            .isThrownBy(use)
            .withMessageContaining("such as ann-3"));
  }

  @Test
  void anOldCopyRevokesWhatItNeverSaw() {
    CertificateAuthority backup = new CertificateAuthority(ca.seed(), ca.ledger());
    Credential renewed = ca.signAgain("ann", List.of("more"));
    // The highest that an earlier version could give a replacement.
    Credential replacement = ca.signUnchecked(900_000_100, "ann", renewed.keys(), List.of());

    assertThat(renewed.generation()).isGreaterThan(ann.credential().generation());
    assertThat(List.of(renewed, replacement)).allMatch(backup.revoke("ann")::covers);
  }

  @Test
  void mistakesAreRefusedWithAReason() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ca.revoke("anne"))
        .withMessageContaining("issued nothing to 'anne'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ca.issue("bob", Collections.nCopies(100, "a-long-group"), entropy))
        .withMessageContaining("use patterns");
    assertThat(ca.ledger()).containsOnlyKeys("ann");
  }

  private static void assertFragile(byte[] statement, Function<byte[], Optional<?>> check) {
    assertThat(check.apply(statement)).isPresent();
    assertThat(check.apply(Arrays.copyOf(statement, statement.length + 1))).isEmpty();
    for (int i = 0; i < statement.length; i++) {
      byte[] changed = statement.clone();
      changed[i] ^= (byte) (1 << i % 8);
      assertThat(check.apply(changed)).isEmpty();
      assertThat(check.apply(Arrays.copyOf(statement, i))).isEmpty();
    }
  }
}
