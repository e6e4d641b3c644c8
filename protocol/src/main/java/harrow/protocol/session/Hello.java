package harrow.protocol.session;

import harrow.crypto.RunKey;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The payload of both handshake messages. Padding may follow it.
 *
 * @param index what the other side is to put in the transport packets that it sends
 * @param runKey the public half, which only a transport packet proves
 * @param credential encoded without the handshake's static key, and not yet checked
 */
record Hello(int index, byte[] runKey, byte[] greeting, byte[] credential) {
  int size() {
    return Short.BYTES + RunKey.BYTES + 1 + greeting.length + Short.BYTES + credential.length;
  }

  byte[] encode(int paddingBytes) {
    return ByteBuffer.allocate(size() + paddingBytes)
        .putShort((short) index)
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
      byte[] runKey = take(in, RunKey.BYTES);
      byte[] greeting = take(in, Byte.toUnsignedInt(in.get()));
      byte[] credential = take(in, Short.toUnsignedInt(in.getShort()));
      return greeting.length > Sessions.MAX_GREETING_BYTES
          ? Optional.empty()
          : Optional.of(new Hello(index, runKey, greeting, credential));
    } catch (BufferUnderflowException e) {
      return Optional.empty();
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
