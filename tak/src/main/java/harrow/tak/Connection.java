package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One client that has been let in. It reads the {@link Picture} as fast as its network allows. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> implements Source {
  private static final String PROLOG = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

  /** A client is not read while so many of its events wait for the node, so it starves no other. */
  private static final int MAX_OPEN = 64;

  /** The same for pings that wait for their answers. */
  private static final int MAX_PINGS = 1024;

  /** Overflow counts and drops the oldest, so that a feed which only writes is not stopped. */
  private static final int MAX_NOTICES = 64;

  /** Other clients have their turn after this much. */
  private static final int TURN_BYTES = 32 << 10;

  /** How long a client that is dropped has for reading why. */
  private static final int FAREWELL_S = 1;

  private final Channel channel;
  private final Picture.Reader reader;
  private final SharedMap map;
  private final Consumer<String> log;
  private final Queue<String> notices = new ArrayDeque<>();
  private int pings;
  private int open;
  private long noticesLeftOut;
  private long pongsOwed;
  private boolean isScheduled;
  private boolean isDropped;

  Connection(Channel channel, SharedMap map, Consumer<String> log) {
    this.channel = channel;
    reader = map.picture.new Reader(this);
    this.map = map;
    this.log = log;
  }

  void start() {
    // A write to a client that has closed must not discard what it had sent.
    channel.config().setAutoClose(false);
    channel.pipeline().addLast(new EventFrames(), this);
    schedule();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    try {
      if (!isDropped) {
        take(CotParser.parse(ByteBufUtil.getBytes(frame)));
      }
    } catch (CotParser.Malformed e) {
      drop("an event is malformed: " + e.getMessage());
    }
  }

  private void take(Cot event) {
    switch (event.kind()) {
      case PING -> {
        // A pong is the only acknowledgement that TAK has, so it must not pass an unsaved event.
        pings++;
        pace();
        var _ = map.outbox.settled(this).thenRun(this::pong);
      }
      case ADDRESSED ->
          tell(
              "Not sent: it was addressed to certain people, and every member of this group could read it. Use "
                  + Cot.ALL_CHAT
                  + ", or broadcast it.");
      case POSITION, MARKER, ALERT, DELETION, CHAT -> {
        count(1);
        var _ = map.share(event, this).whenComplete((_, _) -> count(-1));
      }
      case CONTROL -> {}
    }
  }

  private void pong() {
    pings--;
    pace();
    pongsOwed++;
    schedule();
  }

  private void count(int change) {
    open += change;
    pace();
  }

  private void pace() {
    channel.config().setAutoRead(open < MAX_OPEN && pings < MAX_PINGS);
  }

  @Override
  public void correct(String uid) {
    reader.correct(uid);
    schedule();
  }

  @Override
  public boolean isConnected() {
    return channel.isActive();
  }

  @Override
  public void tell(String notice) {
    if (!channel.isActive()) {
      log.accept(
          channel.remoteAddress()
              + " has gone, and cannot be told: "
              + notice.replaceAll("\\p{C}", " "));
      return;
    }
    if (notices.size() >= MAX_NOTICES) {
      notices.remove();
      noticesLeftOut++;
    }
    notices.add(notice);
    schedule();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    schedule();
  }

  private void schedule() {
    if (!isScheduled && channel.isWritable()) {
      isScheduled = true;
      channel
          .eventLoop()
          .execute(() -> {
            isScheduled = false;
            write();
          });
    }
  }

  /** Writes some of what the client lacks, if it has room. */
  void write() {
    if (!channel.isWritable()) {
      return;
    }
    ByteBuf out = channel.alloc().buffer();
    if (noticesLeftOut > 0) {
      append(
          out, OwnEvents.notice(noticesLeftOut + " notices about your other events are left out."));
      noticesLeftOut = 0;
    }
    while (!notices.isEmpty()) {
      append(out, OwnEvents.notice(notices.remove()));
    }
    for (; pongsOwed > 0 && out.readableBytes() < TURN_BYTES; pongsOwed--) {
      append(out, OwnEvents.pong());
    }
    if (!isDropped) {
      reader.read(xml -> append(out, xml) < TURN_BYTES);
    }
    if (out.isReadable()) {
      var _ = channel.writeAndFlush(out);
    } else {
      out.release();
    }
    if (pongsOwed > 0 || (!isDropped && reader.isBehind())) {
      schedule();
    }
  }

  private static void append(ByteBuf out, String xml) {
    var _ = append(out, new Xml(xml));
  }

  private static int append(ByteBuf out, Xml xml) {
    out.writeCharSequence(PROLOG, UTF_8);
    xml.writeTo(out);
    return out.readableBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      drop("an event has over " + Cot.MAX_BYTES + " bytes");
      return;
    }
    if (!(cause instanceof IOException)) {
      log.accept("dropped " + channel.remoteAddress() + ": " + cause);
    }
    var _ = channel.close();
  }

  private void drop(String why) {
    if (!isDropped) {
      isDropped = true;
      log.accept("dropped " + channel.remoteAddress() + ": " + why);
      tell("Disconnected, since " + why + ".");
      var _ = channel.eventLoop().schedule(() -> channel.close(), FAREWELL_S, TimeUnit.SECONDS);
    }
  }
}
