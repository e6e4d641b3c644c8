package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/** The numbers in Harrow's promises. Timeouts elsewhere are derived from these, or measured. */
public final class Promised {
  /** An outage or a pause this long must change nothing. It is called a fade. */
  public static final long FADE_US = 500 * MS;

  /** Every side of a split has its own key within this time. */
  public static final long SPLIT_US = 5 * SECOND;

  /** A healed group has one key within this time. */
  public static final long HEAL_US = 10 * SECOND;

  /** The deadlines hold up to this round trip, queues aside. */
  public static final long LONGEST_RTT_US = 650 * MS;

  /** They hold while no uplink can queue more than this. */
  public static final long DEEPEST_QUEUE_US = 2 * SECOND;

  /** Two crystals drift apart by less than one part in this many. */
  public static final int CLOCK_DRIFT = 5000;

  /** They hold up to this share of packets lost, each way. */
  public static final double WORST_LOSS = 0.03;

  /** They hold on uplinks of at least this many bytes a second, which is 64 kbit/s. */
  public static final int LEAST_UPLINK_RATE = 8_000;

  /** The UDP payload that every path carries: IPv4's least MTU of 576 bytes, less its headers. */
  public static final int LEAST_DATAGRAM_BYTES = 548;

  /** The largest group. */
  public static final int MAX_MEMBERS = 4096;

  private Promised() {}
}
