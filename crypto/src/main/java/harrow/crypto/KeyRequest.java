package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;

/** A device's public keys and the name that it asks for, signed by the device. Holds no secret. */
public final class KeyRequest {
  private static final byte USED = 1;

  private final byte[] encoded;
  private final String name;
  private final byte[] dhKey;
  private final byte[] verifyingKey;
  private final boolean isOfUsedKey;

  private KeyRequest(byte[] encoded, ByteBuffer fields) {
    this.encoded = encoded;
    name = Names.checkNode(Statement.getText(fields));
    dhKey = Statement.getBytes(fields, Suite.KEY_BYTES);
    verifyingKey = Statement.getBytes(fields, Suite.KEY_BYTES);
    isOfUsedKey = fields.hasRemaining() && fields.get() == USED;
  }

  static KeyRequest sign(SigningKey device, String name, byte[] dhKey, boolean isOfUsedKey) {
    ByteBuffer fields =
        ByteBuffer.allocate(2 + Names.checkNode(name).length() + 2 * Suite.KEY_BYTES);
    Statement.putText(fields, name);
    fields.put(dhKey).put(device.publicKey());
    if (isOfUsedKey) {
      fields.put(USED);
    }
    return parse(Statement.KEY_REQUEST.sign(device, fields)).orElseThrow();
  }

  /** Empty unless the bytes are a request signed by the key in it. */
  public static Optional<KeyRequest> check(byte[] encoded) {
    return parse(encoded).filter(request -> Statement.signedBy(request.verifyingKey, encoded));
  }

  private static Optional<KeyRequest> parse(byte[] encoded) {
    return Statement.KEY_REQUEST.parse(encoded, fields -> new KeyRequest(encoded.clone(), fields));
  }

  public String name() {
    return name;
  }

  /** For a person to compare on the device and at the authority, in case it was swapped between. */
  public String fingerprint() {
    return HexFormat.of().formatHex(Hash.of("key request id", encoded), 0, 16);
  }

  public byte[] encode() {
    return encoded.clone();
  }

  /** Whether the key was not made for this request, so that it may have had another name. */
  boolean isOfUsedKey() {
    return isOfUsedKey;
  }

  PublicKeys keys() {
    return new PublicKeys(dhKey, verifyingKey);
  }
}
