package harrow.serving;

import java.util.function.Consumer;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Passes Netty's warnings to a server's log. The JDK would print them on the event loop. */
public final class NettyLog extends Handler {
  /** The JDK holds its loggers weakly. */
  private static final Logger NETTY = Logger.getLogger("io.netty");

  private final Consumer<String> log;

  private NettyLog(Consumer<String> log) {
    this.log = log;
  }

  public static void sendTo(Consumer<String> log) {
    NETTY.setUseParentHandlers(false);
    NETTY.addHandler(new NettyLog(log));
  }

  @Override
  public void publish(LogRecord record) {
    log.accept(record.getMessage() + (record.getThrown() == null ? "" : " " + record.getThrown()));
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
