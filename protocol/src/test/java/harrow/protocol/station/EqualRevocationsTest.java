package harrow.protocol.station;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import java.util.List;
import org.junit.jupiter.api.Test;

class EqualRevocationsTest {
  /** Otherwise their digests would differ for good, and every meeting would compare in vain. */
  @Test
  void nodesKeepTheAuthoritysStatementWhicheverTheyHearFirst() {
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    byte[] authoritys = EarlierAuthority.revoke(ca, "cho", 99).encode();
    CertificateAuthority deputy = ca.appoint(List.of("cho"), List.of("ops"), Entropy.system());

    byte[] deputys = EarlierAuthority.revoke(deputy, "cho", 99).encode();
    for (var order : List.of(List.of(authoritys, deputys), List.of(deputys, authoritys))) {
      Revocations known = new Revocations(ca.authority());
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(authoritys);
    }
  }

  /** A node that was away can learn only from the loss that the name has a replacement. */
  @Test
  void aLossIsKeptBesideTheEndOfItsDeputyUntilALaterLoss() {
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    CertificateAuthority deputy = ca.appoint(List.of("cho"), List.of("ops"), Entropy.system());
    byte[] early = EarlierAuthority.revoke(deputy, "cho", 0).encode();
    byte[] loss = EarlierAuthority.revoke(deputy, "cho", 100).encode();
    var _ = EarlierAuthority.issue(ca, "cho", List.of("ops"), Entropy.system());
    byte[] end = EarlierAuthority.end(ca, deputy.warrants().getFirst()).encode();
    byte[] later = ca.revoke("cho").encode();

    for (var order :
        List.of(List.of(early, loss, end), List.of(end, loss, early), List.of(early, end, loss))) {
      Revocations known = new Revocations(ca.authority());
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(loss, end);
      assertThat(known.isLost("cho", 100)).isTrue();
      assertThat(known.isLost("cho", 200)).isFalse();
      known.offer(later);
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(later);
      assertThat(known.fingerprints()).hasSize(1);
    }
  }

  /** A thief with a later deputy must not be able to make nodes forget an earlier one's end. */
  @Test
  void anEndIsKeptUntilTheAuthorityRepeatsIt() {
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    var cho = List.of(ca.issue("cho", List.of("ops"), Entropy.system()).credential());
    var north = ca.appoint(List.of("cho"), List.of("ops"), Entropy.system()).warrants().getFirst();
    CertificateAuthority south = ca.appoint(List.of("cho"), List.of("ops"), Entropy.system());
    byte[] first = ca.keep(north, cho).end().encode();
    byte[] thiefs = EarlierAuthority.revoke(south, "cho", north.lastGeneration() + 100).encode();
    byte[] second =
        ca.keep(south.warrants().getFirst(), cho, north.lastGeneration()).end().encode();
    byte[] both = ca.keep(south.warrants().getFirst(), cho).end().encode();

    for (var order : List.of(List.of(first, thiefs, second), List.of(second, thiefs, first))) {
      Revocations known = new Revocations(ca.authority());
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactlyInAnyOrder(first, thiefs, second);
      known.offer(both);
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactlyInAnyOrder(thiefs, both);
      assertThat(known.fingerprints()).hasSize(2);
    }
  }

  @Test
  void anEndThatListsAKeyReplacesOneThatListsNoneUntilTheNameIsRevoked() {
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    var cho = ca.issue("cho", List.of("ops"), Entropy.system()).credential();
    var warrant =
        ca.appoint(List.of("cho"), List.of("ops"), Entropy.system()).warrants().getFirst();
    byte[] bare = EarlierAuthority.end(ca, warrant).encode();
    byte[] listing = ca.keep(warrant, List.of(cho)).end().encode();

    for (var order : List.of(List.of(bare, listing), List.of(listing, bare))) {
      Revocations known = new Revocations(ca.authority());
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(listing);
      assertThat(known.sparing()).containsOnlyKeys("cho");
      assertThat(known.isLost("cho", 0)).isFalse();
      known.offer(ca.revoke("cho").encode());
      assertThat(known.sparing()).isEmpty();
    }
  }
}
