package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Agenda;

/**
 * Decides when a member shares the forwarding of a group's messages among its far children (O10).
 * Sending every copy itself saves a hop, so it does that until its uplink overflows.
 */
public final class Sharing {
  /** With fewer far children there is too little to save. */
  private static final int MIN_CHILDREN = 3;

  /** Below this many bytes a second in all copies, a group is not what fills an uplink. */
  private static final long HEAVY_BYTES = 8_000;

  private static final long SAMPLE_US = 100 * MS;
  private static final long USUAL_MEMORY_US = 8 * SECOND;
  private static final long FIRST_SPELL_US = 6 * SECOND;

  /** After this long, the uplink is tried again whatever the traffic. */
  private static final long LONGEST_SPELL_US = 600 * SECOND;

  private final Agenda agenda;
  private final Links links;
  private long sampledUs = LONG_AGO;
  private long unsampledWeight;
  private double weightPerSecond;

  /** The pace before a fault, which stops the messages just when a new parent needs to know it. */
  private double usualPerSecond;

  private int farChildren;
  private boolean longWays;
  private long capacity;
  private long neededUs = LONG_AGO;
  private long endedUs = LONG_AGO;
  private long spellUs = FIRST_SPELL_US;

  public Sharing(Agenda agenda, Links links) {
    this.agenda = agenda;
    this.links = links;
  }

  /** Takes the weight that the group has been offered since the last poll. */
  void poll(long weight, int farChildrenNow, long roundTripUs) {
    longWays = roundTripUs >= Link.VERY_FAR_US;
    long nowUs = agenda.nowUs();
    farChildren = farChildrenNow;
    unsampledWeight += weight;
    if (nowUs - sampledUs >= SAMPLE_US) {
      double latest = unsampledWeight * (double) SECOND / (nowUs - sampledUs);
      weightPerSecond +=
          (latest - weightPerSecond) * Math.min(1, (nowUs - sampledUs) / (double) SECOND);
      double kept = Math.max(0, 1 - (nowUs - sampledUs) / (double) USUAL_MEMORY_US);
      usualPerSecond = Math.max(weightPerSecond, kept * usualPerSecond);
      unsampledWeight = 0;
      sampledUs = nowUs;
    }
    if (capacity == 0) {
      links.owes(usualPerSecond * Math.max(1, farChildren));
    }
    double allCopies = weightPerSecond * farChildren;
    if (links.hasUplinkOverflowed()
        && farChildren >= MIN_CHILDREN
        && allCopies > Math.max(HEAVY_BYTES, links.uplinkCapacity() / 8)) {
      if (capacity == 0) {
        boolean relapse = nowUs - endedUs < spellUs;
        spellUs = relapse ? Math.min(4 * spellUs, LONGEST_SPELL_US) : FIRST_SPELL_US;
      }
      adopt(Math.max(1, links.uplinkCapacity()));
    } else if (capacity > 0
        && nowUs - neededUs > (2 * allCopies < capacity ? spellUs : LONGEST_SPELL_US)) {
      capacity = 0;
      endedUs = nowUs;
    }
  }

  /** A neighbour's word on {@link #capacity}. Our own uplink is unlikely to be any better. */
  public void adopt(long bytesPerSecond) {
    if (bytesPerSecond > 0) {
      capacity = bytesPerSecond;
      neededUs = agenda.nowUs();
    }
  }

  /** The bytes a second of an uplink that cannot carry all the group's copies, or 0. */
  public long capacity() {
    return capacity;
  }

  boolean hasRoomToSpare() {
    return capacity == 0 && links.hasRoomToSpare();
  }

  /**
   * Whether messages should wait at their senders rather than on the way, where a change of view
   * wastes them. On long ways, waiting to be asked for costs more than that.
   */
  boolean isFrugal() {
    return capacity > 0 && !longWays;
  }

  boolean isOn() {
    return capacity > 0 && farChildren >= MIN_CHILDREN;
  }

  double weightPerSecond() {
    return weightPerSecond;
  }

  Link linkTo(Member member) {
    return links.to(member.contact());
  }
}
