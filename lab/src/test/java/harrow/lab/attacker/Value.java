package harrow.lab.attacker;

import java.util.Arrays;
import java.util.HexFormat;

/** Bytes that are equal by content: a secret, a public key, a nonce. */
record Value(byte[] bytes) {
  static Value of(byte[] bytes) {
    return new Value(bytes.clone());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Value value && Arrays.equals(bytes, value.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
