package harrow.crypto;

import static harrow.crypto.CertificateAuthority.DEPUTY_BLOCKS;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives what a name's keys {@linkplain DeviceKey#ofLine share} between two revocations. */
final class Lines {
  private Lines() {}

  static Secret of(Secret root, String name, int block) {
    return root.derive("device line", (name + "/" + block).getBytes(UTF_8));
  }

  /**
   * A deputy and its authority can each work this out, from its own key and the other's public one.
   * All blocks up to that of the appointment count as one.
   */
  static Secret ofDeputy(SigningKey own, byte[] other, Warrant warrant, int block) {
    Secret root = own.agree(SigningKey.asX25519(other)).orElseThrow();
    Secret line = of(root, warrant.name(), Math.max(block, lastBlockOf(warrant) - DEPUTY_BLOCKS));
    root.erase();
    return line;
  }

  /**
   * The authority does not know how often the deputy has replaced the name. The latest is first.
   */
  static Stream<Secret> allOfDeputy(SigningKey authority, Warrant warrant) {
    return IntStream.rangeClosed(0, DEPUTY_BLOCKS)
        .mapToObj(
            back -> ofDeputy(authority, warrant.deputyKey, warrant, lastBlockOf(warrant) - back));
  }

  private static int lastBlockOf(Warrant warrant) {
    return warrant.lastGeneration() / Credential.BLOCK;
  }
}
