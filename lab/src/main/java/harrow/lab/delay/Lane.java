package harrow.lab.delay;

import harrow.lab.linux.Tun;
import harrow.lab.network.Links;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/**
 * One thread that takes packets from a tun device, holds them on a {@link Wire}, and lets go. While
 * packets flow it works in ticks, since being woken for each one would cost more than handling it,
 * for the sending node too.
 */
final class Lane implements Runnable {
  private static final long IDLE_US = 100_000;
  private static final int MAX_READS_PER_TICK = 1024;

  private final Tun tun;
  private final Wire wire;
  private final Map<Integer, Integer> siteOfIp;
  private final long tickUs;
  private final Supplier<Links> links;
  private final Consumer<byte[]> exit;
  private final Histogram latenessUs = new Histogram(2);
  private volatile boolean running = true;

  Lane(
      Tun tun,
      Wire wire,
      Map<Integer, Integer> siteOfIp,
      long tickUs,
      Supplier<Links> links,
      Consumer<byte[]> exit) {
    this.tun = tun;
    this.wire = wire;
    this.siteOfIp = siteOfIp;
    this.tickUs = tickUs;
    this.links = links;
    this.exit = exit;
  }

  static long nowUs() {
    return System.nanoTime() / 1000;
  }

  @Override
  public void run() {
    try (tun) {
      while (running) {
        int read = take();
        release();
        if (read == 0) {
          tun.awaitPacket(Math.clamp(wire.nextDueUs() - nowUs(), tickUs, IDLE_US));
        } else if (read < MAX_READS_PER_TICK) {
          LockSupport.parkNanos(tickUs * 1000);
        }
      }
    }
  }

  void stop() {
    running = false;
  }

  /** How much later than due the packets were let go, since the last call. */
  synchronized Histogram takeLatenessUs() {
    Histogram taken = latenessUs.copy();
    latenessUs.reset();
    return taken;
  }

  private int take() {
    long nowUs = nowUs();
    for (int read = 0; read < MAX_READS_PER_TICK; read++) {
      byte[] packet = tun.read();
      if (packet == null) {
        return read;
      }
      ByteBuffer header = ByteBuffer.wrap(packet);
      // The kernel also offers IPv6 router solicitations to every new device.
      if (packet[0] >> 4 == 4) {
        Integer from = siteOfIp.get(header.getInt(12));
        Integer to = siteOfIp.get(header.getInt(16));
        if (from != null && to != null) {
          wire.send(nowUs, packet, from, to, links.get());
        }
      }
    }
    return MAX_READS_PER_TICK;
  }

  private synchronized void release() {
    wire.release(
        nowUs(),
        links.get(),
        (packet, dueUs) -> {
          latenessUs.recordValue(nowUs() - dueUs);
          exit.accept(packet);
        });
  }
}
