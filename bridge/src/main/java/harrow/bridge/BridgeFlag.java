package harrow.bridge;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Mosquitto, when it connects as a bridge, sets the top bit of its CONNECT's protocol level. It
 * then expects No Local and Retain As Published. This clears the bit, which Netty would refuse.
 */
final class BridgeFlag extends ChannelInboundHandlerAdapter {
  private static final int TOP_BIT = 0x80;

  /** The parts of a CONNECT, up to its protocol level. */
  private enum Part {
    TYPE,
    LENGTH,
    NAME_LENGTH_HIGH,
    NAME_LENGTH_LOW,
    NAME_AND_LEVEL,
    REST
  }

  private Part part = Part.TYPE;
  private int nameBytesLeft;
  private boolean set;

  boolean isSet() {
    return set;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    for (int at = bytes.readerIndex(); part != Part.REST && at < bytes.writerIndex(); at++) {
      part = read(bytes, at);
    }
    context.fireChannelRead(bytes);
  }

  private Part read(ByteBuf bytes, int at) {
    int value = bytes.getUnsignedByte(at);
    return switch (part) {
      case TYPE -> Part.LENGTH;
      case LENGTH -> value >= TOP_BIT ? Part.LENGTH : Part.NAME_LENGTH_HIGH;
      case NAME_LENGTH_HIGH -> Part.NAME_LENGTH_LOW;
      case NAME_LENGTH_LOW -> {
        nameBytesLeft = value;
        yield Part.NAME_AND_LEVEL;
      }
      case NAME_AND_LEVEL -> {
        if (nameBytesLeft-- > 0) {
          yield Part.NAME_AND_LEVEL;
        }
        set = value >= TOP_BIT;
        bytes.setByte(at, value & ~TOP_BIT);
        yield Part.REST;
      }
      case REST -> Part.REST;
    };
  }
}
