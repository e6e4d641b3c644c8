package harrow.protocol.session;

import harrow.crypto.RunKey;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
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
 */
record Hello(int index, Versions versions, byte[] runKey, byte[] greeting, byte[] credential) {
  private static final byte PADDING = 0;

  /** One byte. Without this extension the oldest version is the only one. */
  private static final byte NEWEST_VERSION = 1;

  private static final int MAX_VERSION = 0xff;

  /** This build's. */
  Hello(int index, byte[] runKey, byte[] greeting, byte[] credential) {
    this(index, Versions.SPOKEN, runKey, greeting, credential);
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
    return versions.newest() == versions.oldest()
        ? new byte[0]
        : new byte[] {NEWEST_VERSION, 1, (byte) versions.newest()};
  }

  /** Empty if it is malformed, or its sender speaks none of this build's versions. */
  static Optional<Hello> parse(byte[] payload) {
    ByteBuffer in = ByteBuffer.wrap(payload);
    try {
      int index = Short.toUnsignedInt(in.getShort());
      int oldest = in.getInt();
      byte[] runKey = take(in, RunKey.BYTES);
      byte[] greeting = take(in, Byte.toUnsignedInt(in.get()));
      byte[] credential = take(in, Short.toUnsignedInt(in.getShort()));
      Versions versions = new Versions(oldest, newestIn(in, oldest));
      return isVersion(oldest)
              && versions.overlaps(Versions.SPOKEN)
              && greeting.length <= Sessions.MAX_GREETING_BYTES
          ? Optional.of(new Hello(index, versions, runKey, greeting, credential))
          : Optional.empty();
    } catch (BufferUnderflowException e) {
      return Optional.empty();
    }
  }

  private static int newestIn(ByteBuffer extensions, int oldest) {
    int newest = oldest;
    while (extensions.hasRemaining()) {
      byte kind = extensions.get();
      if (kind == PADDING) {
        break;
      }
      ByteBuffer body = ByteBuffer.wrap(take(extensions, Byte.toUnsignedInt(extensions.get())));
      if (kind == NEWEST_VERSION) {
        newest = Byte.toUnsignedInt(body.get());
      }
    }
    return newest;
  }

  /** Whether a payload that did not parse is another version's hello, and not mere junk. */
  static boolean isOfAnotherVersion(byte[] payload) {
    if (payload.length < Short.BYTES + Integer.BYTES) {
      return false;
    }
    int oldest = Packets.readInt(payload, Short.BYTES);
    return isVersion(oldest) && !Versions.SPOKEN.overlaps(new Versions(oldest, oldest));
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
