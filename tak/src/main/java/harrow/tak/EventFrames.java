package harrow.tak;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Cuts a client's stream after each {@link Cot#END}, and after an event tag that closes itself. */
final class EventFrames extends ByteToMessageDecoder {
  private enum Place {
    PROLOG,
    TAG,
    BODY
  }

  private Place place = Place.PROLOG;
  private int length;
  private int ofStart;
  private int ofEnd;
  private byte quote;
  private byte last;
  private boolean hasFailed;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (hasFailed) {
      in.skipBytes(in.readableBytes());
      return;
    }
    while (length == 0 && in.isReadable() && Character.isWhitespace(in.getByte(in.readerIndex()))) {
      in.skipBytes(1);
    }
    int unseen = Math.min(in.readableBytes(), Cot.MAX_BYTES) - length;
    if (in.forEachByte(in.readerIndex() + length, unseen, each -> !endsAt(each)) >= 0) {
      out.add(in.readRetainedSlice(length));
      place = Place.PROLOG;
      length = 0;
      ofStart = 0;
      ofEnd = 0;
      quote = 0;
    } else if (length == Cot.MAX_BYTES) {
      hasFailed = true;
      throw new TooLongFrameException();
    }
  }

  private boolean endsAt(byte next) {
    boolean closesItself = place == Place.TAG && quote == 0 && last == '/' && next == '>';
    length++;
    last = next;
    ofEnd = matched(Cot.END, ofEnd, next);
    if (place == Place.PROLOG) {
      ofStart = matched(Cot.START, ofStart, next);
      place = ofStart == Cot.START.length() ? Place.TAG : place;
    } else if (place == Place.TAG && quote != 0) {
      quote = next == quote ? 0 : quote;
    } else if (place == Place.TAG) {
      quote = next == '"' || next == '\'' ? next : 0;
      place = next == '>' ? Place.BODY : place;
    }
    return closesItself || ofEnd == Cot.END.length();
  }

  /** How much of a tag has been seen. Its first character occurs in it only once. */
  private static int matched(String tag, int before, byte next) {
    return next == tag.charAt(before) ? before + 1 : next == '<' ? 1 : 0;
  }
}
