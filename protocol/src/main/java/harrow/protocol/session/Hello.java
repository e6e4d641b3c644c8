package harrow.protocol.session;

import harrow.crypto.RunKey;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The payload of both handshake messages. Padding may follow it.
 *
 * <p>In every version it begins with the index, and then the version as four bytes (S15). Version 1
 * had no such field. It reads the three leading zeros as an empty greeting and an empty credential,
 * and so answers with a refusal, by which it is known.
 *
 * @param index what the other side is to put in the transport packets that it sends
 * @param runKey the public half, which only a transport packet proves
 * @param credential encoded without the handshake's static key, and not yet checked
 */
record Hello(int index, byte[] runKey, byte[] greeting, byte[] credential) {
  int size() {
    int fixed = Short.BYTES + Integer.BYTES + RunKey.BYTES;
    return fixed + 1 + greeting.length + Short.BYTES + credential.length;
  }

  byte[] encode(int paddingBytes) {
    return ByteBuffer.allocate(size() + paddingBytes)
        .putShort((short) index)
        .putInt(Packets.VERSION)
        .put(runKey)
        .put((byte) greeting.length)
        .put(greeting)
        .putShort((short) credential.length)
        .put(credential)
        .array();
  }

  static Optional<Hello> parse(byte[] payload) {
    ByteBuffer in = ByteBuffer.wrap(payload);
    try {
      int index = Short.toUnsignedInt(in.getShort());
      int version = in.getInt();
      byte[] runKey = take(in, RunKey.BYTES);
      byte[] greeting = take(in, Byte.toUnsignedInt(in.get()));
      byte[] credential = take(in, Short.toUnsignedInt(in.getShort()));
      return version != Packets.VERSION || greeting.length > Sessions.MAX_GREETING_BYTES
          ? Optional.empty()
          : Optional.of(new Hello(index, runKey, greeting, credential));
    } catch (BufferUnderflowException e) {
      return Optional.empty();
    }
  }

  /** Whether a payload has the form of another version's hello, and is not mere junk. */
  static boolean isOfAnotherVersion(byte[] payload) {
    return hasAnotherNumber(payload) || hasRunKeyFirst(payload);
  }

  /** The builds between versions 1 and 2 sent no number, and a run key in its place. */
  private static boolean hasRunKeyFirst(byte[] payload) {
    ByteBuffer in = ByteBuffer.wrap(payload);
    try {
      in.getShort();
      boolean ours = ByteBuffer.wrap(take(in, RunKey.BYTES)).getInt() == Packets.VERSION;
      int greetingBytes = take(in, Byte.toUnsignedInt(in.get())).length;
      int credentialBytes = take(in, Short.toUnsignedInt(in.getShort())).length;
      return !ours && greetingBytes <= Sessions.MAX_GREETING_BYTES && credentialBytes > 0;
    } catch (BufferUnderflowException e) {
      return false;
    }
  }

  /** Version 1, which sent none, counts too. */
  private static boolean hasAnotherNumber(byte[] payload) {
    ByteBuffer in = ByteBuffer.wrap(payload);
    try {
      in.getShort();
      int greetingBytes = take(in, Byte.toUnsignedInt(in.get())).length;
      int credentialBytes = take(in, Short.toUnsignedInt(in.getShort())).length;
      if (greetingBytes > 0 || credentialBytes > 0) {
        return greetingBytes <= Sessions.MAX_GREETING_BYTES && credentialBytes > 0;
      }
      byte version = in.get();
      return version != 0 && version != Packets.VERSION;
    } catch (BufferUnderflowException e) {
      return false;
    }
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
