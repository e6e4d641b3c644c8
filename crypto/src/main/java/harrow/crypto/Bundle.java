package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Many credentials under one more signature of their authority, so that a device checks thousands
 * for the price of one. An instance exists only if that signature was checked, or made, by this
 * process. A credential is parsed when it is first asked for.
 */
public final class Bundle {
  /** As many as the largest group has members. */
  public static final int MAX_PEERS = 4096;

  private static final byte PLAIN = 1;

  /** The version in which the authority also vouches that it has tested every signing key. */
  private static final byte OF_SOUND_KEYS = 2;

  /** The statement's kind and the version come before the credentials. */
  private static final int HEADER_BYTES = 2;

  public static final Bundle EMPTY = new Bundle(new byte[HEADER_BYTES + Suite.SIGNATURE_BYTES]);

  private final byte[] encoded;
  private final Map<String, List<Credential>> parsed = new HashMap<>();
  private @Nullable Map<String, List<Integer>> offsetsByName;

  private Bundle(byte[] encoded) {
    this.encoded = encoded;
  }

  /**
   * A key's test costs more than a signature's check, and each device would make it at each start.
   */
  static Bundle sign(SigningKey authority, List<Credential> credentials) {
    byte version = credentials.stream().allMatch(Credential::hasSoundKey) ? OF_SOUND_KEYS : PLAIN;
    List<byte[]> parts = credentials.stream().map(Credential::encode).toList();
    int size = 1 + parts.stream().mapToInt(part -> Short.BYTES + part.length).sum();
    ByteBuffer fields = ByteBuffer.allocate(size).put(version);
    parts.forEach(part -> fields.putShort((short) part.length).put(part));
    return new Bundle(Statement.BUNDLE.sign(authority, fields));
  }

  static Optional<Bundle> parse(byte[] encoded) {
    return Statement.BUNDLE
        .parse(encoded, fields -> fields.position(fields.limit()).array()[HEADER_BYTES - 1])
        .filter(version -> version == PLAIN || version == OF_SOUND_KEYS)
        .map(_ -> new Bundle(encoded));
  }

  /** The credentials that were issued to that name. The simulator's threads share one bundle. */
  public synchronized List<Credential> issuedTo(String name) {
    if (offsetsByName == null) {
      offsetsByName = new HashMap<>();
      for (int offset : offsets()) {
        // The name follows the credential's length and its kind.
        String holder =
            Statement.getText(ByteBuffer.wrap(encoded).position(offset + Short.BYTES + 1));
        offsetsByName.computeIfAbsent(holder, _ -> new ArrayList<>(1)).add(offset);
      }
    }
    return offsetsByName.get(name) instanceof List<Integer> offsets
        ? parsed.computeIfAbsent(name, _ -> offsets.stream().map(this::credentialAt).toList())
        : List.of();
  }

  /** The one with just those bytes, which need not have been checked. */
  Optional<Credential> find(byte[] credential) {
    return Credential.parse(credential)
        .flatMap(claim -> issuedTo(claim.name()).stream().filter(claim::equals).findFirst());
  }

  /** All of them, in the order in which they were issued. */
  public List<Credential> credentials() {
    return offsets().stream().map(this::credentialAt).toList();
  }

  private List<Integer> offsets() {
    List<Integer> offsets = new ArrayList<>();
    for (int at = HEADER_BYTES; at < encoded.length - Suite.SIGNATURE_BYTES; at = endOf(at)) {
      offsets.add(at);
    }
    return offsets;
  }

  private int endOf(int offset) {
    return offset + Short.BYTES + ByteBuffer.wrap(encoded).getChar(offset);
  }

  private Credential credentialAt(int offset) {
    Credential credential =
        Credential.parse(Arrays.copyOfRange(encoded, offset + Short.BYTES, endOf(offset)))
            .orElseThrow();
    if (encoded[HEADER_BYTES - 1] == OF_SOUND_KEYS) {
      credential.onKeyVouchedFor();
    }
    return credential;
  }

  byte[] encode() {
    return encoded.clone();
  }
}
