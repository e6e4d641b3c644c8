package harrow.crypto;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * An authority's word that a name's credentials are void, up to a generation. An instance exists
 * only if its signature was checked, or made, by this process.
 *
 * <p>The authority or a deputy revokes a name {@linkplain #FOR_EVER for ever}. A deputy's end voids
 * only as far as its warrant goes, may list keys whose device is kept, and may leave earlier
 * deputies able to revoke. Earlier versions signed lower generations, and gave the name to a
 * replacement beyond them.
 */
public final class Revocation {
  /** The end of a block, and beyond every generation that any version has issued. */
  public static final int FOR_EVER = 999_999_999;

  /** For an end that leaves no earlier deputy in office. */
  public static final int NO_DEPUTY = -1;

  /** Keeps the statement under 512 bytes. */
  private static final int MAX_SPARED = 16;

  /** No statement begins so. */
  private static final byte BATCH = '*';

  private final byte[] encoded;
  private final String name;
  private final int generation;
  private final List<byte[]> spared = new ArrayList<>();

  /** It says nothing of the deputies whose warrants go no further than this. */
  private final int leavesUpTo;

  private Revocation(byte[] encoded, ByteBuffer fields) {
    this.encoded = encoded;
    name = Names.checkNode(Statement.getText(fields));
    generation = fields.getInt();
    while (fields.remaining() > Integer.BYTES && spared.size() < MAX_SPARED) {
      spared.add(Statement.getBytes(fields, PublicKeys.DIGEST_BYTES));
    }
    leavesUpTo = fields.hasRemaining() ? fields.getInt() : NO_DEPUTY;
  }

  static Revocation sign(
      SigningKey key,
      Optional<Warrant> warrant,
      String name,
      int generation,
      List<PublicKeys> spared,
      int leavesUpTo) {
    if (spared.size() > MAX_SPARED) {
      throw new IllegalArgumentException("at most " + MAX_SPARED + " keys of a name can be kept");
    }
    int size = 1 + Names.checkNode(name).length() + 2 * Integer.BYTES;
    ByteBuffer fields = ByteBuffer.allocate(size + spared.size() * PublicKeys.DIGEST_BYTES);
    Statement.putText(fields, name);
    fields.putInt(generation);
    spared.forEach(each -> fields.put(each.digest()));
    if (leavesUpTo != NO_DEPUTY) {
      fields.putInt(leavesUpTo);
    }
    return parse(Statement.REVOCATION.sign(key, fields, warrant)).orElseThrow();
  }

  static Optional<Revocation> parse(byte[] encoded) {
    return Statement.REVOCATION.parse(encoded, fields -> new Revocation(encoded.clone(), fields));
  }

  /** Many statements in the place of one, for a node to take together. */
  public static byte[] batchOf(List<byte[]> statements) {
    ByteBuffer batch =
        ByteBuffer.allocate(1 + statements.stream().mapToInt(it -> Short.BYTES + it.length).sum());
    batch.put(BATCH);
    statements.forEach(each -> batch.putShort((short) each.length).put(each));
    return batch.array();
  }

  /** Those of a batch, unchecked. Anything else counts as one statement. */
  public static List<byte[]> statementsIn(byte[] given) {
    ByteBuffer in = ByteBuffer.wrap(given);
    List<byte[]> statements = new ArrayList<>();
    try {
      if (in.get() == BATCH) {
        while (in.hasRemaining()) {
          statements.add(Statement.getBytes(in, Short.toUnsignedInt(in.getShort())));
        }
      }
    } catch (BufferUnderflowException cutShort) {
      statements.clear();
    }
    return statements.isEmpty() ? List.of(given) : statements;
  }

  /** Whom a statement claims to revoke. Its signature is not checked. */
  public static Optional<String> nameIn(byte[] statement) {
    return parse(statement).map(Revocation::name);
  }

  public String name() {
    return name;
  }

  /** The last generation that is void. */
  public int generation() {
    return generation;
  }

  /**
   * Which of two for one name is kept. All nodes must keep the same, and a deputy can sign many of
   * one generation, so the authority's own is the last word on it.
   */
  public boolean supersedes(Revocation other) {
    if (generation != other.generation) {
      return generation > other.generation;
    } else if (spared.size() != other.spared.size()) {
      return spared.size() > other.spared.size();
    }
    // The authority's kind is the lower byte.
    return leavesUpTo == other.leavesUpTo
        ? Arrays.compare(encoded, other.encoded) < 0
        : leavesUpTo < other.leavesUpTo;
  }

  /** Whether it supersedes the other, and ends every deputy that the other does. */
  public boolean outdates(Revocation other) {
    return supersedes(other)
        && (generation == FOR_EVER
            || !other.isAuthoritys()
            || (isAuthoritys() && leavesUpTo <= other.leavesUpTo));
  }

  public boolean isAuthoritys() {
    return Statement.REVOCATION.warrantIn(encoded).isEmpty();
  }

  boolean leavesDeputies() {
    return leavesUpTo != NO_DEPUTY;
  }

  /** Whether this is the authority's, and ends the deputy that has signed the other. */
  public boolean endsSignerOf(Revocation other) {
    return name.equals(other.name)
        && isAuthoritys()
        && Statement.REVOCATION
            .warrantIn(other.encoded)
            .map(Warrant::lastGeneration)
            .filter(last -> leavesUpTo < last && last <= generation)
            .isPresent();
  }

  /**
   * Whether one of that generation ends a deputy, for a name that has been issued again and not
   * lost. Only the authority can sign it.
   */
  public static boolean supersedesOnly(int generation) {
    return generation + 1 == Credential.endOfBlock(generation);
  }

  /** Whether it says that the name's device is lost, and not just that its deputy has ended. */
  public boolean isLoss() {
    return !sparesKeys() && !supersedesOnly(generation);
  }

  public boolean sparesKeys() {
    return !spared.isEmpty();
  }

  /** Whether what was signed under that credential stands, although the credential is void. */
  public boolean spares(Credential credential) {
    byte[] digest = credential.keys().digest();
    return credential.name().equals(name)
        && spared.stream().anyMatch(each -> Arrays.equals(each, digest));
  }

  /** The {@linkplain PublicKeys#fingerprint fingerprints} of the keys that it spares. */
  public List<String> spared() {
    return spared.stream().map(HexFormat.of()::formatHex).toList();
  }

  public Revoked extent() {
    return new Revoked(generation);
  }

  public boolean covers(Credential credential) {
    return credential.name().equals(name) && extent().covers(credential.generation());
  }

  public byte[] encode() {
    return encoded.clone();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Revocation that && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return "revocation of " + name;
  }
}
