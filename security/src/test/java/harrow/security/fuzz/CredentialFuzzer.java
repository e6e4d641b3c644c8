package harrow.security.fuzz;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.KeyRequest;
import harrow.crypto.Names;
import harrow.crypto.Revocation;
import harrow.security.mesh.Mesh;
import java.util.Arrays;

/** Credentials, revocations and key requests. Only the very bytes that were signed may pass. */
public final class CredentialFuzzer {
  private static final Mesh MESH = new Mesh(1);
  private static final Credential CREDENTIAL = MESH.enrol("ana", "ops*", "medics").credential();
  private static final Revocation REVOCATION = MESH.ca.revoke("ana");

  private CredentialFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Authority authority = MESH.ca.authority();
    if (authority.check(input).isPresent() != Arrays.equals(input, CREDENTIAL.encode())
        || authority.checkRevocation(input).isPresent()
            != Arrays.equals(input, REVOCATION.encode())) {
      throw new AssertionError("a forgery passed, or the real thing did not");
    }
    KeyRequest.check(input).ifPresent(request -> Names.checkNode(request.name()));
  }
}
