package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

/**
 * This end's promise to send some packet at least once in an interval (L6). A shorter interval
 * binds at once. A longer one waits until the peer has echoed it, because the peer judges by the
 * last promise that it heard.
 */
public final class Heartbeat {
  private long promisedUs = NEVER;

  /** The shortest interval that the peer may still hold us to. */
  private long bindingUs = NEVER;

  /** Every packet since then has borne the promise. */
  private long toldSinceUs = NEVER;

  private boolean known;
  private long sentUs = LONG_AGO;

  /** Never withdraws the promise at once, since a link that nobody watches is not polled. */
  public void promise(long intervalUs) {
    if (intervalUs != promisedUs) {
      promisedUs = intervalUs;
      bindingUs = intervalUs == NEVER ? NEVER : Math.min(bindingUs, intervalUs);
      repeat();
    }
  }

  /** The peer may not know the promise. */
  public void repeat() {
    known = false;
    toldSinceUs = NEVER;
  }

  public void onSent(long nowUs) {
    sentUs = nowUs;
    toldSinceUs = Math.min(toldSinceUs, nowUs);
  }

  /** The peer has echoed a packet that was sent at that time. */
  public void onEchoed(long echoedUs) {
    // A stamp is shared by all packets of one moment, and some of those may have said otherwise.
    if (echoedUs > toldSinceUs + MS) {
      known = true;
      bindingUs = promisedUs;
    }
  }

  public long sentUs() {
    return sentUs;
  }

  public long promisedUs() {
    return promisedUs;
  }

  /** If not, packets must bear the promise. */
  public boolean isKnown() {
    return known;
  }

  public long dueUs() {
    return bindingUs == NEVER ? NEVER : sentUs + bindingUs;
  }
}
