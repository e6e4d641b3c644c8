package harrow.lab.delay;

import harrow.lab.linux.RunClock;
import harrow.lab.linux.Tun;
import harrow.lab.network.Network;
import harrow.lab.plan.Plan;
import java.util.Map;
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
  private final Map<Integer, Plan.Node> nodeOfIp;
  private final long tickUs;
  private final Supplier<Network> network;
  private final Consumer<byte[]> exit;
  private final Histogram latenessUs = new Histogram(2);
  private volatile boolean running = true;

  Lane(
      Tun tun,
      Wire wire,
      Map<Integer, Plan.Node> nodeOfIp,
      long tickUs,
      Supplier<Network> network,
      Consumer<byte[]> exit) {
    this.tun = tun;
    this.wire = wire;
    this.nodeOfIp = nodeOfIp;
    this.tickUs = tickUs;
    this.network = network;
    this.exit = exit;
  }

  @Override
  public void run() {
    try (tun) {
      while (running) {
        int read = take();
        release();
        long nowUs = RunClock.nowUs();
        long nextTickUs = RunClock.tickAt(nowUs + 1, tickUs);
        if (read == 0 && wire.nextDueUs() > nextTickUs + tickUs) {
          long dueUs = Math.clamp(wire.nextDueUs(), nowUs + 1, nowUs + IDLE_US);
          tun.awaitPacket(RunClock.tickAt(dueUs, tickUs) - nowUs);
        } else if (read < MAX_READS_PER_TICK) {
          RunClock.sleepUntil(nextTickUs);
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
    long nowUs = RunClock.nowUs();
    for (int read = 0; read < MAX_READS_PER_TICK; read++) {
      byte[] packet = tun.read();
      if (packet == null) {
        return read;
      }
      // The kernel also offers IPv6 router solicitations to every new device.
      if (packet[0] >> 4 == 4) {
        Plan.Node from = nodeOfIp.get(ipAt(packet, 12));
        Plan.Node to = nodeOfIp.get(ipAt(packet, 16));
        Network now = network.get();
        // nftables would drop a cut packet on arrival, but only after it had loaded two uplinks.
        if (from != null && to != null && now.reaches(from.index(), to.index())) {
          wire.send(nowUs, packet, from, to, now.links());
        }
      }
    }
    return MAX_READS_PER_TICK;
  }

  private static int ipAt(byte[] packet, int at) {
    int ip = 0;
    for (int i = at; i < at + Integer.BYTES; i++) {
      ip = ip << Byte.SIZE | Byte.toUnsignedInt(packet[i]);
    }
    return ip;
  }

  private synchronized void release() {
    wire.release(
        RunClock.nowUs(),
        network.get().links(),
        (packet, dueUs) -> {
          latenessUs.recordValue(RunClock.nowUs() - dueUs);
          exit.accept(packet);
        });
  }
}
