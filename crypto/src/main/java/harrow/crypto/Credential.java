package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * An authority's word that two public keys belong to a name, and which groups that name may join.
 * An instance exists only if its signature was checked, or made, by this process.
 *
 * <p>It has no dates, so a wrong clock locks nobody out. It ends by {@link Revocation}.
 */
public final class Credential {
  /** The largest encoding, chosen so that a handshake message fits three small datagrams. */
  public static final int MAX_BYTES = 1000;

  public static final int SHORT_ID_BYTES = 4;

  /**
   * A revocation voids whole blocks of generations, so a credential ends with those that widen it.
   */
  static final int BLOCK = 100;

  /** Of two keys under one name, every node takes the one whose credential comes last (L1). */
  public static final Comparator<Credential> BY_RANK =
      Comparator.comparingInt(Credential::generation).thenComparing(Credential::keys);

  private final byte[] encoded;
  private final long shortId;
  private final String name;
  private final int generation;
  private final byte[] dhKey;
  private final byte[] verifyingKey;
  private final List<String> grants;
  private boolean keyIsSound;

  private Credential(byte[] encoded, ByteBuffer fields) {
    this.encoded = encoded;
    name = Names.checkNode(Statement.getText(fields));
    generation = fields.getInt();
    dhKey = Statement.getBytes(fields, Suite.KEY_BYTES);
    verifyingKey = Statement.getBytes(fields, Suite.KEY_BYTES);
    grants = Statement.getGlobs(fields);
    shortId = Integer.toUnsignedLong(ByteBuffer.wrap(digest()).getInt());
  }

  static Credential sign(
      SigningKey key,
      Optional<Warrant> warrant,
      String name,
      PublicKeys keys,
      int generation,
      List<String> grants) {
    int size = 1 + name.length() + Integer.BYTES + 2 * Suite.KEY_BYTES;
    for (String grant : grants) {
      size += 1 + Names.checkGlob(grant).length();
    }
    if (size + Statement.OVERHEAD_BYTES + Statement.bytesFor(warrant) > MAX_BYTES) {
      throw new IllegalArgumentException(
          grants.size() + " grants do not fit in one credential: use patterns such as 'ops-*'");
    }
    ByteBuffer fields = ByteBuffer.allocate(size);
    Statement.putText(fields, name);
    fields.putInt(generation).put(keys.encode());
    grants.forEach(grant -> Statement.putText(fields, grant));
    return parse(Statement.CREDENTIAL.sign(key, fields, warrant)).orElseThrow();
  }

  static Optional<Credential> parse(byte[] encoded) {
    return encoded.length > MAX_BYTES
        ? Optional.empty()
        : Statement.CREDENTIAL.parse(encoded, fields -> new Credential(encoded.clone(), fields));
  }

  /** The name in a credential that has been checked already. */
  public static String nameIn(byte[] encoded) {
    return parse(encoded).orElseThrow().name;
  }

  public String name() {
    return name;
  }

  /** Higher than that of any credential of this name that its issuer knew of. */
  public int generation() {
    return generation;
  }

  /** Globs over the groups that the holder may join. */
  public List<String> grants() {
    return grants;
  }

  public boolean grants(String group) {
    for (String grant : grants) {
      if (Names.matches(grant, group)) {
        return true;
      }
    }
    return false;
  }

  /** Whether each of the other's grants lies within one of these. */
  public boolean grantsAllOf(Credential other) {
    return Names.coverAll(grants, other.grants);
  }

  /** Those of these grants that lie within none of the other's. */
  public List<String> grantsBeyond(Credential other) {
    return grants.stream().filter(each -> !Names.coverAll(other.grants, List.of(each))).toList();
  }

  /** That of the deputy that has signed it, if one has. */
  Optional<Warrant> warrant() {
    return Statement.CREDENTIAL.warrantIn(encoded);
  }

  /** Credentials of one name and block are revoked together. */
  public int block() {
    return generation / BLOCK;
  }

  static int endOfBlock(int generation) {
    return (generation / BLOCK + 1) * BLOCK - 1;
  }

  /** Whether it comes after that generation, and no revocation can void one without the other. */
  public boolean follows(int earlier) {
    return generation > earlier && generation / BLOCK == earlier / BLOCK;
  }

  /** Whether the bytes, which are not checked, claim to be a credential that follows this one. */
  public boolean seemsFollowedBy(byte[] other) {
    return parse(other).filter(claim -> claim.follows(generation)).isPresent();
  }

  /** The generation that the bytes, which are not checked, claim to be a credential of. */
  public static Optional<Integer> generationIn(byte[] encoded) {
    return parse(encoded).map(Credential::generation);
  }

  /** Whether it {@link #follows} that one, for the same name and keys, and takes no grant away. */
  public boolean widens(Credential earlier) {
    return follows(earlier.generation) && hasKeysOf(earlier) && grantsAllOf(earlier);
  }

  /** Whatever their grants: a restored authority can give the wider the lower number. */
  public boolean isLaterOfSameDevice(Credential earlier) {
    return generation > earlier.generation && hasKeysOf(earlier);
  }

  /**
   * The same, or else another of its generation, which a restored authority may have used twice.
   */
  public boolean mayReplace(Credential earlier) {
    return generation >= earlier.generation && hasKeysOf(earlier) && !equals(earlier);
  }

  public PublicKeys keys() {
    return new PublicKeys(dhKey, verifyingKey);
  }

  public boolean hasKeysOf(Credential other) {
    return Arrays.equals(holder(), other.holder());
  }

  /** The name and the keys, which stay the same when a credential is widened. */
  byte[] holder() {
    ByteBuffer fields = ByteBuffer.allocate(1 + name.length() + 2 * Suite.KEY_BYTES);
    Statement.putText(fields, name);
    return fields.put(dhKey).put(verifyingKey).array();
  }

  /** The holder's static X25519 key, which authenticates its links. */
  public byte[] dhKey() {
    return dhKey.clone();
  }

  /** Whether the holder made this signature with {@link Identity#sign}. */
  public boolean verify(String label, byte[] message, byte[] signature) {
    return hasSoundKey() && SigningKey.verify(verifyingKey, label, message, signature);
  }

  /** A device chooses its own key, and the suites differ on one that has a part of small order. */
  boolean hasSoundKey() {
    keyIsSound = keyIsSound || JavaSuite.isOfPrimeOrder(verifyingKey);
    return keyIsSound;
  }

  /** The authority has signed that it found {@link #hasSoundKey} true. */
  void onKeyVouchedFor() {
    keyIsSound = true;
  }

  public byte[] encode() {
    return encoded.clone();
  }

  /** For a handshake, which carries {@link #dhKey} anyway. */
  public byte[] encodeWithoutDhKey() {
    int at = dhKeyOffset(encoded);
    return ByteBuffer.allocate(encoded.length - dhKey.length)
        .put(encoded, 0, at)
        .put(encoded, at + dhKey.length, encoded.length - at - dhKey.length)
        .array();
  }

  /** Undoes {@link #encodeWithoutDhKey}. Empty if the bytes end before the key's place. */
  static Optional<byte[]> withDhKey(byte[] rest, byte[] dhKey) {
    if (rest.length < 2 || rest.length < dhKeyOffset(rest)) {
      return Optional.empty();
    }
    int at = dhKeyOffset(rest);
    return Optional.of(
        ByteBuffer.allocate(rest.length + dhKey.length)
            .put(rest, 0, at)
            .put(dhKey)
            .put(rest, at, rest.length - at)
            .array());
  }

  /** It follows the kind, the name's length, the name and the generation. */
  private static int dhKeyOffset(byte[] encoded) {
    return 2 + Byte.toUnsignedInt(encoded[1]) + Integer.BYTES;
  }

  /** Tells this credential from any other, in 32 hexadecimal digits. */
  public String id() {
    return HexFormat.of().formatHex(digest(), 0, 16);
  }

  /**
   * The start of the {@link #id}, which tells apart two credentials of one name and generation. It
   * covers the authority's signature, so a device cannot search for a key that makes two alike.
   */
  public long shortId() {
    return shortId;
  }

  private byte[] digest() {
    return Hash.of("credential id", encoded);
  }

  byte[] verifyingKey() {
    return verifyingKey.clone();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Credential that && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return name + grants;
  }
}
