package harrow.protocol.session;

import harrow.crypto.RunKey;
import harrow.protocol.wire.Writer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The payload of both handshake messages, which the handshake's hash covers.
 *
 * <pre>
 * index 2, oldest version 4, run key 32, greeting (length 1), credential (length 2), extensions, zeros
 * extension  kind 1, which is not 0, body (length 1)
 * </pre>
 *
 * No version may change the first two fields (S15). Extensions of unknown kinds are skipped.
 *
 * @param index what the other side is to put in the transport packets that it sends
 * @param runKey the public half, which only a transport packet proves
 * @param credential encoded without the handshake's static key, and not yet checked
 * @param isPass whether the credential is only the sender's pass (S18)
 */
record Hello(
    int index,
    Versions versions,
    byte[] runKey,
    byte[] greeting,
    byte[] credential,
    boolean isPass) {
  private static final byte PADDING = 0;

  /** One byte. Without this extension the oldest version is the only one. */
  private static final byte NEWEST_VERSION = 1;

  /** It has no body. */
  private static final byte PASS = 2;

  private static final int MAX_VERSION = 0xff;

  /** This build's. */
  Hello(int index, byte[] runKey, byte[] greeting, byte[] credential) {
    this(index, Versions.SPOKEN, runKey, greeting, credential, false);
  }

  int size() {
    int fixed = Short.BYTES + Integer.BYTES + RunKey.BYTES;
    return fixed + 1 + greeting.length + Short.BYTES + credential.length + extensions().length;
  }

  byte[] encode(int paddingBytes) {
    return ByteBuffer.allocate(size() + paddingBytes)
        .putShort((short) index)
        .putInt(versions.oldest())
        .put(runKey)
        .put((byte) greeting.length)
        .put(greeting)
        .putShort((short) credential.length)
        .put(credential)
        .put(extensions())
        .array();
  }

  private byte[] extensions() {
    Writer out = new Writer(0);
    if (versions.newest() != versions.oldest()) {
      out.u8(NEWEST_VERSION).u8(1).u8(versions.newest());
    }
    return (isPass ? out.u8(PASS).u8(0) : out).toBytes();
  }

  /** Empty if it is malformed, or its sender speaks none of this build's versions. */
  static Optional<Hello> parse(byte[] payload) {
    return parseAnyVersion(payload).filter(hello -> hello.versions.overlaps(Versions.SPOKEN));
  }

  static Optional<Hello> parseAnyVersion(byte[] payload) {
    ByteBuffer in = ByteBuffer.wrap(payload);
    try {
      int index = Short.toUnsignedInt(in.getShort());
      int oldest = in.getInt();
      byte[] runKey = take(in, RunKey.BYTES);
      byte[] greeting = take(in, Byte.toUnsignedInt(in.get()));
      byte[] credential = take(in, Short.toUnsignedInt(in.getShort()));
      Map<Byte, ByteBuffer> extensions = extensionsIn(in);
      int newest =
          extensions.get(NEWEST_VERSION) instanceof ByteBuffer body
              ? Byte.toUnsignedInt(body.get())
              : oldest;
      Versions versions = new Versions(oldest, newest);
      return isVersion(oldest) && greeting.length <= Sessions.MAX_GREETING_BYTES
          ? Optional.of(
              new Hello(
                  index, versions, runKey, greeting, credential, extensions.containsKey(PASS)))
          : Optional.empty();
    } catch (BufferUnderflowException e) {
      return Optional.empty();
    }
  }

  private static Map<Byte, ByteBuffer> extensionsIn(ByteBuffer in) {
    Map<Byte, ByteBuffer> bodies = new HashMap<>();
    while (in.hasRemaining()) {
      byte kind = in.get();
      if (kind == PADDING) {
        break;
      }
      bodies.put(kind, ByteBuffer.wrap(take(in, Byte.toUnsignedInt(in.get()))));
    }
    return bodies;
  }

  /** Whether a payload that did not parse is another version's hello, and not mere junk. */
  static boolean isOfAnotherVersion(byte[] payload) {
    if (!statesVersion(payload)) {
      return false;
    }
    int oldest = Packets.readInt(payload, Short.BYTES);
    return !Versions.SPOKEN.overlaps(new Versions(oldest, oldest));
  }

  static boolean statesVersion(byte[] payload) {
    return payload.length >= Short.BYTES + Integer.BYTES
        && isVersion(Packets.readInt(payload, Short.BYTES));
  }

  private static boolean isVersion(int number) {
    return number > 0 && number <= MAX_VERSION;
  }

  private static byte[] take(ByteBuffer in, int count) {
    if (count > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[count];
    in.get(bytes);
    return bytes;
  }
}
