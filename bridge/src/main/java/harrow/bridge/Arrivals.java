package harrow.bridge;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells when a client's bytes reached its socket. They lie there while its outbox is full or the
 * bridge is paused, and a retained value among them would pass for new. The kernel knows only when
 * the last ones came, so this looks often while the socket is not being read.
 */
final class Arrivals extends ChannelInboundHandlerAdapter {
  /** Twenty minutes of a steady stream. Beyond it, bytes are dated by a later look. */
  private static final int MOST_LOOKS = 4800;

  /** What the kernel knows of a socket. The counts are 0 if it does not say. */
  interface Kernel {
    long unreadBytes();

    /** For at least this long nothing has come. */
    long quietMs();

    /** At most this long ago the connection still stood. Empty if it does not say. */
    OptionalLong brokenMs();
  }

  /** So many bytes of the stream had come by then. */
  private record Look(long bytes, long byMs) {}

  private final Kernel kernel;
  private final LongSupplier clock;
  private final Deque<Look> looks = new ArrayDeque<>(2);
  private long passedBytes;
  private long lookedMs;
  private long stoodMs = Long.MIN_VALUE;
  private boolean watching;

  Arrivals(Kernel kernel, LongSupplier clock) {
    this.kernel = kernel;
    this.clock = clock;
    lookedMs = clock.getAsLong();
  }

  /** The latest that the packet in hand can have come. */
  long cameMs() {
    return looks.isEmpty() ? clock.getAsLong() : looks.getFirst().byMs();
  }

  /** The connection is known to have stood until then. */
  long stoodMs() {
    return stoodMs;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (clock.getAsLong() - lookedMs >= Clocks.TICK_MS) {
        look(bytes.readableBytes());
      }
      while (bytes.isReadable()) {
        long mostBytes = looks.isEmpty() ? Long.MAX_VALUE : looks.getFirst().bytes() - passedBytes;
        int count = (int) Math.min(bytes.readableBytes(), mostBytes);
        passedBytes += count;
        context.fireChannelRead(bytes.readRetainedSlice(count));
        if (count == mostBytes) {
          looks.removeFirst();
        }
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (clock.getAsLong() - lookedMs >= Clocks.TICK_MS) {
      // It may have read only the end, and the socket is about to be closed.
      look(0);
    }
    context.fireChannelReadComplete();
    watch(context);
  }

  private void watch(ChannelHandlerContext context) {
    if (!watching && context.channel().isActive() && !context.channel().config().isAutoRead()) {
      watching = true;
      Runnable again =
          () -> {
            watching = false;
            look(0);
            watch(context);
          };
      var _ = context.executor().schedule(again, Clocks.TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** In this order, a pause or a packet between two steps can only make the date later. */
  private void look(long inHandBytes) {
    long beforeMs = clock.getAsLong();
    kernel.brokenMs().ifPresent(ms -> stoodMs = Math.max(stoodMs, beforeMs - ms));
    long bytes = passedBytes + inHandBytes + kernel.unreadBytes();
    long quietMs = kernel.quietMs();
    lookedMs = clock.getAsLong();
    if (bytes > (looks.isEmpty() ? passedBytes : looks.getLast().bytes())
        && looks.size() < MOST_LOOKS) {
      looks.add(new Look(bytes, lookedMs - quietMs));
    }
  }
}
