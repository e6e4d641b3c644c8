package harrow.protocol.session;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.Noise;
import java.util.Arrays;
import java.util.Optional;

/**
 * The Noise message of another version's dial. Up to version 6 it shows the dialler's credential in
 * the clear. It can be replayed, so it proves only that such a device exists.
 */
public final class ClearDial {
  public static final ClearDial NONE = new ClearDial(new byte[0]);

  private static final int KEY = Noise.INITIATION_OVERHEAD_BYTES / 2;

  private final byte[] message;

  ClearDial(byte[] message) {
    this.message = message;
  }

  public boolean isEmpty() {
    return message.length <= 2 * KEY;
  }

  /** It costs the check of a signature. */
  public Optional<Credential> credential(Authority authority) {
    return isEmpty()
        ? Optional.empty()
        : Hello.parseAnyVersion(Arrays.copyOfRange(message, 2 * KEY, message.length))
            .flatMap(hello ->
                authority.check(hello.credential(), Arrays.copyOfRange(message, KEY, 2 * KEY)));
  }
}
