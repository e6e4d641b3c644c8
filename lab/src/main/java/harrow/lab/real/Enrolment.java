package harrow.lab.real;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.lab.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/**
 * Credentials for a run. The authority follows from the seed, so that machines agree on it without
 * talking. It is therefore no secret, and vouches for nothing outside the lab.
 */
final class Enrolment {
  private final CertificateAuthority authority;
  private final Entropy entropy = Entropy.system();

  Enrolment(Plan plan) {
    long seed = plan.dice().stream("authority", 0).nextLong();
    authority = CertificateAuthority.create(Entropy.seeded(seed));
  }

  void issue(Plan.Node node, NodeFiles files) throws IOException {
    Files.createDirectories(files.credentials());
    try {
      CredentialFiles.saveIdentity(
          files.credentials(), authority.issue(node.name(), List.of("*"), entropy));
    } catch (CredentialException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
