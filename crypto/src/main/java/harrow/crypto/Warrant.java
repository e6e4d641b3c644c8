package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * An authority's word that a deputy's key may revoke one name, and enrol it within some groups and
 * up to a generation. Each statement of the deputy's carries its warrant.
 *
 * <p>There is one for each name, and no patterns. So the authority still bounds the number of
 * names, and ordinary revocations of that generation void every credential that the deputy has
 * signed or can sign.
 */
public final class Warrant {
  /** Keeps a deputy's revocation under 512 bytes. */
  private static final int MAX_GRANT_BYTES = 200;

  /** An earlier version took generations from its clock, from this one on. */
  private static final int FIRST_BY_CLOCK = 25_000_000;

  final byte[] encoded;
  final byte[] deputyKey;

  private final String name;
  private final int lastGeneration;
  private final List<String> grants;

  private Warrant(byte[] encoded, ByteBuffer fields) {
    this.encoded = encoded;
    name = Names.checkNode(Statement.getText(fields));
    lastGeneration = fields.getInt();
    deputyKey = Statement.getBytes(fields, Suite.KEY_BYTES);
    grants = Statement.getGlobs(fields);
  }

  static Warrant sign(
      SigningKey authority,
      String name,
      int lastGeneration,
      byte[] deputyKey,
      List<String> grants) {
    if (grants.stream().mapToInt(each -> 1 + Names.checkGlob(each).length()).sum()
        > MAX_GRANT_BYTES) {
      throw new IllegalArgumentException(
          "a deputy's groups have at most "
              + MAX_GRANT_BYTES
              + " characters: use patterns such as 'ops-*'");
    }
    ByteBuffer fields = ByteBuffer.allocate(Credential.MAX_BYTES);
    Statement.putText(fields, Names.checkNode(name));
    fields.putInt(lastGeneration).put(deputyKey);
    grants.forEach(grant -> Statement.putText(fields, grant));
    return parse(Statement.WARRANT.sign(authority, fields)).orElseThrow();
  }

  static Optional<Warrant> parse(byte[] encoded) {
    return Statement.WARRANT.parse(encoded, fields -> new Warrant(encoded.clone(), fields));
  }

  public String name() {
    return name;
  }

  public List<String> grants() {
    return grants;
  }

  public int lastGeneration() {
    return lastGeneration;
  }

  /** The end of its last whole block. Its end must void all that widens a credential too (G11). */
  int lastUsable() {
    return (lastGeneration + 1) / Credential.BLOCK * Credential.BLOCK - 1;
  }

  /** Whether its deputy may have revoked the name only up to a generation, and issued it again. */
  boolean mayBeOfEarlierVersion() {
    return lastGeneration >= FIRST_BY_CLOCK || lastGeneration == lastUsable();
  }

  boolean allows(String device, int generation, List<String> wanted) {
    return device.equals(name)
        && generation >= 0
        && generation <= lastGeneration
        && Names.coverAll(grants, wanted);
  }
}
