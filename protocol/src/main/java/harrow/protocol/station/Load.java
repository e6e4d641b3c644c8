package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Processors;
import harrow.protocol.api.Protocol;
import java.util.function.Supplier;

/**
 * The one measure of this node's machine (L14): what it can carry, how busy it is with anybody, and
 * how much of the time this node works or waits for a processor.
 */
public final class Load {
  /** A node that is less busy than this could take on as much again. */
  static final int LEISURELY_PERCENT = 50;

  private static final long SPAN_US = 100 * MS;

  /** The time constant of the averages. */
  private static final long MEMORY_US = 400 * MS;

  /** A longer wait is a pause, and says no more of the queue for the processor than this does. */
  private static final double MAX_DELAY_US = 20.0 * MS;

  /** Linux counts a core's time in hundredths of a second, so this makes a reading good to 1%. */
  private static final long READING_US = Agenda.SECOND;

  /** A core's speed hardly changes, but its timings wander, so it is the mean of about so many. */
  private static final int SPEED_READINGS = 16;

  /** A fault fills a machine for a second or two, which is over before batching could help. */
  private static final int BUSY_READINGS = 3;

  private Supplier<Processors> gauge = () -> Processors.UNKNOWN;
  private Processors machine = Processors.UNKNOWN;
  private long readUs = Agenda.LONG_AGO;
  private int readings;
  private double speed = 1;
  private double machineShare;

  private long countedUntilUs;

  /** When the latest stretch of work or waiting ended that was longer than a span. */
  private long stalledUs = Agenda.LONG_AGO;

  // Sums over the present span.
  private long spanStartUs;
  private long workUs;
  private long waitUs;
  private int polls;
  private long packets;
  private long bytes;

  // Averages over the spans.
  private double busyShare;
  private double overheadShare;
  private double wasteShare;
  private double delayUs;

  private double cycleUs;

  Load(long nowUs) {
    spanStartUs = countedUntilUs = nowUs;
  }

  /**
   * The share of about the last second in which the node was running or ready to run, from 0 to
   * 100. It nears 100 when the node cannot keep up, whoever has the processor.
   */
  public int busyPercent() {
    return (int) Math.round(100 * busyShare);
  }

  /** L20: whether it has the time for work that no key and no send waits for. */
  public boolean hasLeisure() {
    return busyPercent() < LEISURELY_PERCENT;
  }

  /** How busy the cores that it may use were with anybody in about the last second, up to 100. */
  public int machinePercent() {
    return (int) Math.round(100 * machine.busy());
  }

  /** What one of those cores does, in hundredths of a middling core. */
  public int speed() {
    return (int) Math.round(100 * speed);
  }

  /** What they all do together, for however many nodes. */
  public int capacity() {
    return (int) Math.round(100 * speed * machine.cores());
  }

  /** It is the same at nodes that share those cores, and may be shown to members. 0 is unknown. */
  public int machineId() {
    return machine.id();
  }

  /** Whether it is the one node on those cores that should do the work for the others (T1). */
  public boolean isFirstOnMachine() {
    return machine.first();
  }

  /** Whether most of a core is idle, so that work hardly ever waits for one. */
  boolean hasSpareCore() {
    return (100 - machinePercent()) * Math.max(1, cores()) >= 100 - Occupancy.AT_EASE;
  }

  double cores() {
    return machine.cores();
  }

  boolean isOneKnownCore() {
    return machine.id() != 0 && machine.cores() <= 1;
  }

  void readMachineBy(Supplier<Processors> newGauge) {
    gauge = newGauge;
    readMachine(spanStartUs);
  }

  private void readMachine(long nowUs) {
    readUs = nowUs;
    machine = gauge.get();
    readings = Math.min(readings + 1, SPEED_READINGS);
    speed += (machine.speed() - speed) / readings;
    machineShare += (machine.busy() - machineShare) / BUSY_READINGS;
  }

  /** A datagram of that length was sent or received. */
  public void onPacket(int length) {
    packets++;
    bytes += length;
  }

  /** The part of the busy share that batching could save. It is none once all packets are full. */
  double overheadShare() {
    return overheadShare;
  }

  /** The part of that in which the node was running, and not waiting. */
  double wasteShare() {
    return wasteShare;
  }

  /** How long the node waits for a processor, for each poll. */
  double delayUs() {
    return delayUs;
  }

  /** How long it worked or waited for each poll of the last span. */
  double cycleUs() {
    return cycleUs;
  }

  /** The share of the last few seconds for which the machine was busy. */
  double machineShare() {
    return machineShare;
  }

  /** The node had been running for so long at that time. */
  void onWork(long untilUs, long forUs) {
    workUs += uncounted(untilUs, forUs);
  }

  /** The node had been ready to run for so long at that time. */
  void onWait(long untilUs, long forUs) {
    waitUs += uncounted(untilUs, forUs);
  }

  /**
   * No time counts twice, and one pause counts for no more than a span. One that soon follows
   * another, or a busy time, counts in full, since a starved node has nothing but pauses.
   */
  private long uncounted(long untilUs, long forUs) {
    long newUs = Math.min(forUs, untilUs - countedUntilUs);
    if (newUs <= 0) {
      return 0;
    }
    countedUntilUs = untilUs;
    if (newUs <= SPAN_US) {
      return newUs;
    }
    boolean again = untilUs - newUs - stalledUs < MEMORY_US || busyShare > 0.5;
    stalledUs = untilUs;
    return again ? newUs : SPAN_US;
  }

  /** Returns whether a span has ended, and so changed the averages. */
  boolean onPoll(long nowUs) {
    if (nowUs - readUs >= READING_US) {
      readMachine(nowUs);
    }
    polls++;
    long spanUs = nowUs - spanStartUs;
    if (spanUs < SPAN_US) {
      return false;
    }
    double busy = Math.min(1, (double) (workUs + waitUs) / spanUs);
    double fullness = (double) bytes / (Math.max(1, packets) * Protocol.MAX_DATAGRAM_BYTES);
    busyShare = average(busyShare, busy, spanUs);
    overheadShare = average(overheadShare, busy * (1 - fullness), spanUs);
    wasteShare =
        average(wasteShare, Math.min(1, (double) workUs / spanUs) * (1 - fullness), spanUs);
    delayUs = average(delayUs, Math.min(MAX_DELAY_US, (double) waitUs / polls), spanUs);
    cycleUs = (double) (workUs + waitUs) / polls;
    spanStartUs = nowUs;
    workUs = waitUs = packets = bytes = polls = 0;
    return true;
  }

  /** A span that a pause has made long raises an average no more than any other does. */
  private static double average(double mean, double sample, long spanUs) {
    double weight = (double) Math.min(spanUs, sample > mean ? SPAN_US : MEMORY_US) / MEMORY_US;
    return mean + weight * (sample - mean);
  }
}
