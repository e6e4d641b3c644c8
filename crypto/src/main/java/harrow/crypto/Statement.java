package harrow.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/** The signed documents of enrolment. Each is a byte for its kind, its fields, and a signature. */
enum Statement {
  CREDENTIAL('C'),
  REVOCATION('R'),
  KEY_REQUEST('K'),
  BUNDLE('B');

  static final int OVERHEAD_BYTES = 1 + Suite.SIGNATURE_BYTES;

  private static final String LABEL = "harrow statement 1";

  private final byte kind;

  Statement(char kind) {
    this.kind = (byte) kind;
  }

  /** Signs what has been written to the buffer. */
  byte[] sign(SigningKey key, ByteBuffer fields) {
    fields.flip();
    byte[] body = ByteBuffer.allocate(1 + fields.remaining()).put(kind).put(fields).array();
    return ByteBuffer.allocate(body.length + Suite.SIGNATURE_BYTES)
        .put(body)
        .put(key.sign(LABEL, body))
        .array();
  }

  /** Reads the fields, without checking the signature. Empty unless they are exactly right. */
  <T> Optional<T> parse(byte[] encoded, Function<ByteBuffer, T> reader) {
    if (encoded.length < OVERHEAD_BYTES || encoded[0] != kind) {
      return Optional.empty();
    }
    ByteBuffer fields = ByteBuffer.wrap(encoded, 1, encoded.length - OVERHEAD_BYTES);
    try {
      T parsed = reader.apply(fields);
      return fields.hasRemaining() ? Optional.empty() : Optional.of(parsed);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** For a statement that has been parsed. */
  static boolean signedBy(byte[] publicKey, byte[] encoded) {
    int end = encoded.length - Suite.SIGNATURE_BYTES;
    return SigningKey.verify(
        publicKey,
        LABEL,
        Arrays.copyOf(encoded, end),
        Arrays.copyOfRange(encoded, end, encoded.length));
  }

  static void putText(ByteBuffer out, String text) {
    out.put((byte) text.length()).put(text.getBytes(US_ASCII));
  }

  static String getText(ByteBuffer in) {
    return new String(getBytes(in, Byte.toUnsignedInt(in.get())), US_ASCII);
  }

  static byte[] getBytes(ByteBuffer in, int count) {
    byte[] bytes = new byte[count];
    in.get(bytes);
    return bytes;
  }
}
