package harrow.crypto;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An authority's word that every credential issued to a name so far is void. An instance exists
 * only if its signature was checked, or made, by this process.
 *
 * <p>A replacement device can take the name over: its credential is of a later generation. Of two
 * revocations for one name, only the one of the later generation need be kept.
 */
public final class Revocation {
  /** No statement begins so. */
  private static final byte BATCH = '*';

  private final byte[] encoded;
  private final String name;
  private final int generation;

  private Revocation(byte[] encoded, ByteBuffer fields) {
    this.encoded = encoded;
    name = Names.checkNode(Statement.getText(fields));
    generation = fields.getInt();
  }

  static Revocation sign(SigningKey key, Optional<Warrant> warrant, String name, int generation) {
    ByteBuffer fields = ByteBuffer.allocate(1 + Names.checkNode(name).length() + Integer.BYTES);
    Statement.putText(fields, name);
    fields.putInt(generation);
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
    // The authority's kind is the lower byte.
    return generation == other.generation
        ? Arrays.compare(encoded, other.encoded) < 0
        : generation > other.generation;
  }

  /**
   * Whether one of that generation ends a deputy, for a name that has been issued again and not
   * lost. Only the authority can sign it.
   */
  public static boolean supersedesOnly(int generation) {
    return generation + 1 == CertificateAuthority.endOfBlock(generation);
  }

  public boolean covers(Credential credential) {
    return credential.name().equals(name) && credential.generation() <= generation;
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
