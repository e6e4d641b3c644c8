package harrow.lab.plan;

import harrow.crypto.Bundle;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import java.util.List;

/**
 * Credentials for a run, as one {@code harrow ca issue} of all its nodes would make them. Every key
 * follows from the seed, so that machines agree on them without talking. They are therefore no
 * secret, and vouch for nothing outside the lab.
 */
public final class Enrolment {
  private static final List<String> GRANTS = List.of("*");

  private Enrolment() {}

  /** The identity of each node, by its index. */
  public static List<Identity> of(Plan plan) {
    Entropy entropy = Entropy.seeded(plan.dice().stream("authority", 0).nextLong());
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    List<Identity> issued =
        plan.nodes().stream()
            .map(node -> authority.issue(node.name(), node.relay() ? List.of() : GRANTS, entropy))
            .toList();
    Bundle peers = plan.scenario().preload() ? authority.peersFor(GRANTS) : Bundle.EMPTY;
    return issued.stream()
        .map(identity ->
            identity.credential().grants().isEmpty() ? identity : identity.withPeers(peers))
        .toList();
  }
}
