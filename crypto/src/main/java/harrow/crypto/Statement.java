package harrow.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The signed documents of enrolment. Each is a byte for its kind, its fields, and a signature. In a
 * deputy's, the kind is in lower case, and a {@link Warrant} and its length follow the fields.
 */
enum Statement {
  CREDENTIAL('C'),
  REVOCATION('R'),
  KEY_REQUEST('K'),
  BUNDLE('B'),
  WARRANT('W');

  static final int OVERHEAD_BYTES = 1 + Suite.SIGNATURE_BYTES;

  private static final String LABEL = "harrow statement 1";

  private final byte kind;

  Statement(char kind) {
    this.kind = (byte) kind;
  }

  /** Signs what has been written to the buffer. */
  byte[] sign(SigningKey key, ByteBuffer fields) {
    return sign(key, fields, Optional.empty());
  }

  /** The same, as a deputy if there is a warrant. */
  byte[] sign(SigningKey key, ByteBuffer fields, Optional<Warrant> warrant) {
    fields.flip();
    ByteBuffer all = ByteBuffer.allocate(1 + fields.remaining() + bytesFor(warrant));
    all.put(warrant.isPresent() ? delegatedKind() : kind).put(fields);
    warrant.ifPresent(it -> all.put(it.encoded).putShort((short) it.encoded.length));
    byte[] body = all.array();
    return ByteBuffer.allocate(body.length + Suite.SIGNATURE_BYTES)
        .put(body)
        .put(key.sign(LABEL, body))
        .array();
  }

  /** Reads the fields, without checking the signature. Empty unless they are exactly right. */
  <T> Optional<T> parse(byte[] encoded, Function<ByteBuffer, T> reader) {
    Optional<Warrant> warrant = warrantIn(encoded);
    if (encoded.length < OVERHEAD_BYTES || (encoded[0] != kind && warrant.isEmpty())) {
      return Optional.empty();
    }
    ByteBuffer fields =
        ByteBuffer.wrap(encoded, 1, encoded.length - OVERHEAD_BYTES - bytesFor(warrant));
    try {
      T parsed = reader.apply(fields);
      return fields.hasRemaining() ? Optional.empty() : Optional.of(parsed);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** The warrant, unchecked, if this is a deputy's statement. A deputy signs only two kinds. */
  Optional<Warrant> warrantIn(byte[] encoded) {
    int end = encoded.length - Suite.SIGNATURE_BYTES - Short.BYTES;
    if ((this != CREDENTIAL && this != REVOCATION) || end < 1 || encoded[0] != delegatedKind()) {
      return Optional.empty();
    }
    int start = end - Short.toUnsignedInt(ByteBuffer.wrap(encoded).getShort(end));
    return start < 1 ? Optional.empty() : Warrant.parse(Arrays.copyOfRange(encoded, start, end));
  }

  static int bytesFor(Optional<Warrant> warrant) {
    return warrant.isPresent() ? warrant.get().encoded.length + Short.BYTES : 0;
  }

  private byte delegatedKind() {
    return (byte) Character.toLowerCase(kind);
  }

  /** Reads all the remaining fields. */
  static List<String> getGlobs(ByteBuffer in) {
    List<String> globs = new ArrayList<>();
    while (in.hasRemaining()) {
      globs.add(Names.checkGlob(getText(in)));
    }
    return List.copyOf(globs);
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
