package harrow.protocol.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harrow.protocol.api.Protocol;

/**
 * The layout of the datagrams, in bytes. Numbers are big-endian.
 *
 * <pre>
 * initiation  type 1, stamp 4, cookie 8, tag 8, first Noise message as a {@link SealedDial}
 * response    type 1, echo 8, stamp 4, second Noise message
 * cookie      type 1, echo 8, cookie 8
 * refusal     type 1, echo 8, reason 1, oldest version 1
 * no session  type 1
 * transport   type 1, receiver's index 2, counter 4, ciphertext, tag 16
 * routing     the same
 * </pre>
 *
 * An initiation or a response that is too long for a narrow path is cut into {@link Pieces}.
 *
 * <p>The echo is the start of the initiator's ephemeral key. The stamp is the initiator's own, and
 * comes back unchanged, so that it can tell which of its repeats was answered.
 */
final class Packets {
  static final byte VERSION = Protocol.WIRE_VERSION;

  static final byte INITIATION = 1;
  static final byte RESPONSE = 2;
  static final byte COOKIE = 3;
  static final byte REFUSAL = 4;
  static final byte INITIATION_PIECE = 5;
  static final byte RESPONSE_PIECE = 6;
  static final byte NO_SESSION = 7;

  /** A transport packet's type is this plus the phase of its key, modulo {@link #PHASES}. */
  static final byte TRANSPORT = 8;

  static final int PHASES = 8;

  /** The same for a routing packet, which has counters of its own (W1). */
  static final byte ROUTING = 24;

  static final int ECHO_BYTES = 8;
  static final int COOKIE_BYTES = 8;

  static final int INITIATION_STAMP = 1;
  static final int INITIATION_COOKIE = INITIATION_STAMP + Integer.BYTES;
  static final int INITIATION_TAG = INITIATION_COOKIE + COOKIE_BYTES;
  static final int INITIATION_NOISE = INITIATION_TAG + Long.BYTES;

  static final int ANSWER_ECHO = 1;
  static final int ANSWER_BODY = ANSWER_ECHO + ECHO_BYTES;
  static final int REFUSAL_VERSION = ANSWER_BODY + 1;
  static final int RESPONSE_NOISE = ANSWER_BODY + Integer.BYTES;

  static final int TRANSPORT_INDEX = 1;
  static final int TRANSPORT_COUNTER = TRANSPORT_INDEX + Short.BYTES;
  static final int TRANSPORT_BODY = TRANSPORT_COUNTER + Integer.BYTES;

  static final byte REASON_OTHER_AUTHORITY = 1;
  static final byte REASON_REVOKED = 2;
  static final byte REASON_OTHER_VERSION = 3;
  static final byte REASON_NAME_IN_USE = 4;
  static final byte REASON_SHOW_PASS = 5;

  /** S18: the answer of a node with grants to a dial that shows no credential. */
  static final byte REASON_SHOW_CREDENTIAL = 6;

  static final byte REASON_NAME_TAKEN = 7;

  private Packets() {}

  /**
   * Mixed into every handshake, so that one of another protocol fails. Later versions keep it as it
   * is, since they are agreed on only within the handshake (S15).
   */
  static byte[] prologue() {
    return "harrow link 7".getBytes(US_ASCII);
  }

  static boolean isTransport(byte type) {
    return type >= TRANSPORT && type < TRANSPORT + PHASES;
  }

  static boolean isRouting(byte type) {
    return type >= ROUTING && type < ROUTING + PHASES;
  }

  static int readUnsignedShort(byte[] bytes, int at) {
    return (bytes[at] & 0xff) << 8 | (bytes[at + 1] & 0xff);
  }

  static int readInt(byte[] bytes, int at) {
    return readUnsignedShort(bytes, at) << 16 | readUnsignedShort(bytes, at + 2);
  }

  static void writeShort(byte[] bytes, int at, int value) {
    bytes[at] = (byte) (value >> 8);
    bytes[at + 1] = (byte) value;
  }

  static void writeInt(byte[] bytes, int at, int value) {
    writeShort(bytes, at, value >> 16);
    writeShort(bytes, at + 2, value);
  }
}
