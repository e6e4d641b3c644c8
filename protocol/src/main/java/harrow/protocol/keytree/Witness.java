package harrow.protocol.keytree;

import harrow.crypto.Secret;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Lets a view's members know each other's word when it has come through others (K9). It opens no
 * message, so it can outlive the view's cipher.
 */
public final class Witness {
  public static final int TAG_BYTES = 16;

  private final Secret key;

  Witness(Secret viewKey) {
    key = viewKey.derive("harrow witness");
  }

  public byte[] tag(String kind, byte[]... statement) {
    return Arrays.copyOf(key.authenticate(kind, statement), TAG_BYTES);
  }

  public boolean isTrue(byte[] tag, String kind, byte[]... statement) {
    return MessageDigest.isEqual(tag, tag(kind, statement));
  }

  public void erase() {
    key.erase();
  }
}
