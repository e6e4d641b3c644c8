package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.station.Promised;

/**
 * What a node may send through its uplink now. Every packet to a far peer is paid from it.
 *
 * <p>A token bucket keeps to the {@link UplinkController}'s rate. Beside it runs a virtual queue
 * (as in Kunniyur and Srikant's AVQ), which drains only at the rate that the uplink is known to
 * carry. It fills before the real one does, and so tells when to leave out what is optional.
 */
public final class Budget {
  /** The headers of IP, UDP, the session and the link, which every packet pays. */
  public static final int HEADER_BYTES = 64;

  private static final long BURST_US = 2 * TICK_US;

  /** Packets that carry no messages may take one part in this many of the rate. */
  private static final int OVERHEAD_PARTS = 4;

  /** Neither debt is kept for longer than this, so that a past burst is soon forgiven. */
  private static final long MEMORY_US = SECOND;

  /** An uplink that has shown no limit is trusted with this much at once. */
  private static final int FIRST_BURST_BYTES = 8 << 10;

  /** Of messages, with so long at its known rate. If it carries no more, that queues for a fade. */
  static final long TRUSTED_US = Promised.FADE_US / 2;

  /** Messages are queued on links for this long at most. The rest wait where they can be shed. */
  static final long QUEUE_US = UplinkController.REPORT_US;

  public final UplinkController controller = new UplinkController();
  private double tokens;
  private double virtualBytes;
  private long queuedBytes;
  private long refilledUs = LONG_AGO;

  public void refill(long nowUs) {
    controller.update(nowUs);
    double seconds = (nowUs - refilledUs) / (double) SECOND;
    double rate = controller.rate();
    tokens =
        Math.clamp(tokens + rate * seconds, -rate * MEMORY_US / SECOND, rate * BURST_US / SECOND);
    double known = controller.knownRate();
    virtualBytes =
        Math.clamp(
            virtualBytes - known * seconds, 0, FIRST_BURST_BYTES + known * MEMORY_US / SECOND);
    refilledUs = nowUs;
  }

  public boolean allows() {
    return tokens > 0 || !controller.isLimited();
  }

  /**
   * Whether more waits than an uplink that has shown no limit is trusted with. All at once it could
   * fill a deep queue, whose sudden delay would pass for a cut.
   */
  public boolean hasBurst() {
    return excessBytes() + queuedBytes > 0;
  }

  /** Whether more of that may go. It goes at the known rate, which is slow start. */
  public boolean allowsBurst() {
    return controller.isLimited() ? tokens > 0 : excessBytes() < 0;
  }

  private double excessBytes() {
    return virtualBytes - knownRate() * TRUSTED_US / SECOND;
  }

  /** Pays for a packet, whether or not it was allowed. */
  public void spend(int bytes) {
    tokens -= controller.isLimited() ? bytes : 0;
    virtualBytes += bytes;
  }

  /** Something has had to wait. Returns until when. */
  public long onRefused(long nowUs) {
    controller.onSaturated(nowUs);
    if (!controller.isLimited()) {
      return nowUs + 1 + (long) (excessBytes() * SECOND / knownRate());
    }
    return nowUs + 1 + (long) (-tokens * SECOND / controller.rate());
  }

  /** So many bytes wait on links for nothing but this budget. */
  public void setQueued(long bytes) {
    queuedBytes = bytes;
  }

  public void addQueued(int bytes) {
    queuedBytes += bytes + HEADER_BYTES;
  }

  /** How many more bytes of messages may be queued on far links. */
  public long room() {
    return room(QUEUE_US);
  }

  /** The same for one who will not be back for that long. */
  public long room(long awayUs) {
    return controller.isLimited()
        ? (long) (controller.rate() * Math.max(QUEUE_US, awayUs) / SECOND) - queuedBytes
        : Long.MAX_VALUE;
  }

  /** How long all that has been sent and queued would still take at the known rate. */
  public long backlogUs() {
    double bytes = virtualBytes + queuedBytes - (controller.isLimited() ? 0 : FIRST_BURST_BYTES);
    return (long) (bytes * SECOND / controller.knownRate());
  }

  /** The bytes a second that the virtual queue drains at. */
  public double knownRate() {
    return controller.knownRate();
  }

  /** What this site's uplink carries: declared, remembered, measured, or unknown. */
  public UplinkRate uplinkRate() {
    return controller.uplinkRate();
  }

  /** The most bytes a second that the uplink carries, or infinity if no limit is known. */
  public double uplinkLimit() {
    UplinkRate rate = uplinkRate();
    return rate.source() == UplinkRate.Source.DECLARED
        ? rate.bytesPerSecond()
        : Double.POSITIVE_INFINITY;
  }

  /** Whether there is room for what could be done without. */
  public boolean hasSpare() {
    return backlogUs() < BURST_US;
  }

  /** Whether it has shown a limit so low that a site's probes and greetings alone can fill it. */
  public boolean isNarrow() {
    return controller.isLimited() && controller.capacity() < 4 * Promised.LEAST_UPLINK_RATE;
  }

  /** Whether the uplink has shown a limit, and is at it. */
  public boolean isFull() {
    return controller.isLimited() && !hasSpare();
  }

  /** How far apart each of so many links must keep its packets that carry no messages. */
  public long gapUs(int links) {
    // They yield to the site's other nodes too, but not so far that a verdict would be late.
    double capacity = controller.capacity();
    double rate = Math.clamp(controller.rate(), capacity / OVERHEAD_PARTS, capacity);
    return controller.isLimited() ? OVERHEAD_PARTS * timeUs(links, rate) : 0;
  }

  /** How far apart each of so many silent links must keep its probes. */
  public long probeGapUs(int links) {
    return OVERHEAD_PARTS
        * timeUs(links, Math.max(controller.knownRate(), controller.capacity() / 2));
  }

  private static long timeUs(int packets, double bytesPerSecond) {
    return (long) ((double) packets * HEADER_BYTES * SECOND / bytesPerSecond);
  }
}
