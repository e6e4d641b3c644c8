package harrow.protocol.link;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A long control frame as a run of short ones, between which others may come (L17). */
final class Fragments {
  /** With its mark, a fragment fills one chunk. */
  static final int BYTES = Chunk.MAX_BYTES - 1;

  /** No kind of frame begins with these. Bytes that do are escaped. */
  private static final byte ESCAPE = (byte) 0xfd;

  private static final byte MORE = (byte) 0xfe;

  private static final byte LAST = (byte) 0xff;

  /** What follows is another frame, until its last fragment. Then the one before goes on. */
  static final byte[] NEST = {ESCAPE, (byte) 0xfa};

  /** A build that cannot nest takes this question for a frame of an unknown kind, and skips it. */
  static final byte[] CAN_YOU_NEST = {ESCAPE, (byte) 0xfb};

  static final byte[] I_CAN_NEST = {ESCAPE, (byte) 0xfc};

  static final int MAX_NESTED = 8;

  /** Together they take no more than one frame may. */
  private final ArrayDeque<Writer> interrupted = new ArrayDeque<>(0);

  private Writer begun = new Writer(0);
  private int heldBytes;

  static byte[] escape(byte[] frame) {
    return isMarked(frame)
        ? new Writer(frame.length + 1).u8(ESCAPE & 0xff).raw(frame).toBytes()
        : frame;
  }

  private static byte[] unescape(byte[] frame) {
    return isMarked(frame) ? Arrays.copyOfRange(frame, 1, frame.length) : frame;
  }

  private static boolean isMarked(byte[] frame) {
    return frame.length > 0 && frame[0] >= ESCAPE && frame[0] <= LAST;
  }

  static byte[] cut(byte[] frame, int from, int to) {
    byte[] fragment = new byte[1 + to - from];
    fragment[0] = to < frame.length ? MORE : LAST;
    System.arraycopy(frame, from, fragment, 1, to - from);
    return fragment;
  }

  /** Returns the frame, unless it is a fragment: then the whole that it completes, if any. */
  byte @Nullable [] take(byte[] frame) {
    if (Arrays.equals(frame, NEST)) {
      require(interrupted.size() < MAX_NESTED, "frames nested too deep");
      interrupted.push(begun);
      begun = new Writer(0);
      return null;
    }
    if (!isMarked(frame) || frame[0] == ESCAPE) {
      return unescape(frame);
    }
    require(heldBytes() + frame.length - 1 <= Link.MAX_FRAME_BYTES, "frame too long");
    begun.raw(frame, 1, frame.length - 1);
    heldBytes += frame.length - 1;
    if (frame[0] == MORE) {
      return null;
    }
    byte[] whole = begun.toBytes();
    heldBytes -= whole.length;
    begun = interrupted.isEmpty() ? new Writer(0) : interrupted.pop();
    return unescape(whole);
  }

  int heldBytes() {
    return heldBytes;
  }
}
