package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Priority;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.EnumMap;
import java.util.Map;

/**
 * Admission control at the source (O8), by a delay-based window as in TCP Vegas. A sender times how
 * long its messages take to be numbered. While they are late, each one that is numbered earns it
 * room for about one more, so the group takes messages in as fast as they become stable and no
 * faster. Overload then waits at its source, where it can still be refused.
 *
 * <p>The sequencer numbers higher priorities first, so each priority sees a delay of its own. What
 * has been learned outlasts a view.
 */
public final class Admission {
  /**
   * With many senders even one bulk message each is too much, so a sender of bulk rests for this
   * many times its lateness. The other priorities never rest.
   */
  private static final int RESTS = 3;

  /** A few packets' worth. Less would cost more in headers than it saves in queues. */
  private static final int LEAST_WINDOW = 4 * Promised.LEAST_DATAGRAM_BYTES;

  /** Lateness is forgotten after this long without a further message. */
  private static final long MEMORY_US = Promised.HEAL_US;

  /**
   * The latest message to be numbered.
   *
   * @param lateSinceUs when the first of the present run of late ones was numbered
   */
  private record Sample(long delayUs, long atUs, long lateSinceUs) {
    boolean isLate() {
      return lateSinceUs != NEVER;
    }

    /**
     * As in CoDel, a burst or a stall is no overload: what was sent after it must be late too. Only
     * then is a send refused before its hold has run out.
     */
    boolean isOverloaded() {
      return atUs - delayUs > lateSinceUs;
    }
  }

  private static final Sample NONE = new Sample(0, LONG_AGO, NEVER);

  private final Agenda agenda;
  private final Map<Priority, Sample> latest = new EnumMap<>(Priority.class);
  private long targetUs = Promised.FADE_US;

  public Admission(Agenda agenda) {
    this.agenda = agenda;
  }

  /** A message is on time if it takes a round trip, another for a repair, and a fade. */
  void setRoundTrip(long roundTripUs) {
    targetUs = Promised.FADE_US + 2 * roundTripUs;
  }

  void onNumbered(Priority priority, long delayUs) {
    // Bulk is given no benefit of the doubt.
    long firstUs = priority == Priority.BULK ? LONG_AGO : agenda.nowUs();
    long lateSinceUs =
        delayUs > targetUs ? Math.min(firstUs, sampleOf(priority).lateSinceUs) : NEVER;
    latest.put(priority, new Sample(delayUs, agenda.nowUs(), lateSinceUs));
  }

  /**
   * Whether the last message was numbered late, or one has been waiting too long since that time.
   */
  boolean isLate(Priority priority, long waitingSinceUs) {
    return sampleOf(priority).isLate() || agenda.nowUs() - waitingSinceUs > targetUs;
  }

  /**
   * Whether a message may go out now.
   *
   * @param waitingSinceUs when the sender's oldest message that is not yet numbered went out
   * @param unnumbered the weight of those
   * @param unstable the weight of those that are numbered and not yet stable
   */
  boolean admits(Priority priority, long waitingSinceUs, int unnumbered, int unstable) {
    if (agenda.nowUs() - waitingSinceUs > 2 * targetUs) {
      return false;
    }
    Sample sample = sampleOf(priority);
    long earned = 2L * unstable * targetUs / Math.max(targetUs, sample.delayUs);
    if (priority != Priority.BULK) {
      // It takes a whole delay to tell a stall from overload. All that is held must not go
      // meanwhile.
      return !isLate(priority, waitingSinceUs) || unnumbered <= LEAST_WINDOW + earned;
    }
    return unnumbered > 0
        ? unnumbered <= bulkWindow(sample) + earned
        : agenda.due(sample.atUs + restUs(sample));
  }

  /**
   * Bulk starts with one message, so that a flood of it is still small when it is first found late.
   * From then on its window is in proportion to the time that its messages had to spare.
   */
  private long bulkWindow(Sample sample) {
    return sample.equals(NONE)
        ? 0
        : LEAST_WINDOW * Math.max(0, targetUs - sample.delayUs) / targetUs;
  }

  /**
   * How long a send is likely to be held behind so many windows' worth, if its priority is
   * overloaded.
   */
  long expectedWaitUs(Priority priority, int windows) {
    Sample sample = sampleOf(priority);
    if (!sample.isOverloaded()) {
      return 0;
    }
    long waitUs =
        Math.max(0, sample.atUs + restUs(sample) - agenda.nowUs()) + windows * sample.delayUs;
    // The overload may be over already, so a sample foretells nothing beyond its own life.
    return Math.min(waitUs, sample.atUs + MEMORY_US - agenda.nowUs());
  }

  private long restUs(Sample sample) {
    return sample.lateSinceUs == LONG_AGO
        ? Math.clamp(RESTS * (sample.delayUs - targetUs), 0, sample.delayUs)
        : 0;
  }

  private Sample sampleOf(Priority priority) {
    Sample sample = latest.getOrDefault(priority, NONE);
    return agenda.nowUs() - sample.atUs < MEMORY_US ? sample : NONE;
  }
}
