package harrow.protocol.bulk;

import harrow.protocol.api.Bulk;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of one of the exchange's messages.
 *
 * @param serial the message's number, or that of the message which it answers
 */
public record Piece(Topic topic, long serial, int index, boolean last, byte[] bytes) {
  /** The messages, in the order in which they go when several are equally due. */
  public enum Topic {
    RECEIPT,
    OFFER,
    /** An offer to a member that is not a neighbour in the tree, and should become one (X7). */
    DETOUR,
    ASK,
    REPLY,
    /** A poll for which a reader waits (H6). It must not queue behind those for receipts. */
    PRESSING_POLL,
    PRESSING_ANSWER,
    /** Asks for the receipts of kept messages (H7). */
    POLL,
    ANSWER,
    /** Files are fetched apart, so that nothing else waits behind them (H8). */
    FILE_ASK,
    FILE_REPLY,
    /** The sender's disk hangs, and these are its neighbours (X7). */
    HUNG,
    /** The sender does not have the receiver for a neighbour. Only {@link BulkLinks} heeds it. */
    PARTED,
    /** It belongs to {@link Tunnels}, and has a form of its own. */
    TUNNEL,
    /** An offer to a device that belongs, and is not in the group (H10). */
    OWED,
    /** A wall clock, in a group that has no exchange. Only {@link ClockChecks} heeds it. */
    CLOCK;

    @SuppressWarnings("EnumOrdinal")
    public int code() {
      return ordinal();
    }
  }

  public static final int BODY_BYTES = Bulk.MAX_PIECE_BYTES - 16;

  /** It leaves room for a tunnel's number, counter and tag. */
  public static final int TUNNELLED_BODY_BYTES = BODY_BYTES - 40;

  /** Enough for the longest reply. */
  private static final int MAX_PIECES = 384;

  public static List<byte[]> cut(Topic topic, long serial, byte[] message) {
    return cut(topic, serial, message, BODY_BYTES);
  }

  public static List<byte[]> cut(Topic topic, long serial, byte[] message, int bodyBytes) {
    List<byte[]> pieces = new ArrayList<>();
    int from = 0;
    do {
      int length = Math.min(bodyBytes, message.length - from);
      Writer out =
          new Writer(16 + length).number(topic.code()).number(serial).number(pieces.size());
      pieces.add(out.flag(from + length == message.length).raw(message, from, length).toBytes());
      from += length;
    } while (from < message.length);
    return pieces;
  }

  public static Piece read(byte[] bytes) {
    Reader in = new Reader(bytes);
    return new Piece(
        in.oneOf(Topic.values()),
        in.number(),
        in.upTo(MAX_PIECES),
        in.flag(),
        in.raw(in.remaining()));
  }

  /** Whether a message of that topic adds to those that are queued, rather than replace them. */
  public static boolean standsAlone(int topic) {
    return isOfReceipts(topic) || isPressing(topic) || topic == Topic.TUNNEL.code();
  }

  static boolean isPressing(int topic) {
    return topic == Topic.PRESSING_POLL.code() || topic == Topic.PRESSING_ANSWER.code();
  }

  static boolean isOfReceipts(int topic) {
    return topic == Topic.POLL.code() || topic == Topic.ANSWER.code();
  }

  public static boolean isOf(Topic topic, byte[] bytes) {
    return bytes.length > 0 && bytes[0] == topic.code();
  }
}
