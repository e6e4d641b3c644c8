package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.LONG_AGO;

/**
 * The longest delay that has lately been seen. It shrinks evenly to nothing as its memory fades.
 */
public final class Peak {
  private final long memoryUs;
  private long lengthUs;
  private long seenUs = LONG_AGO;

  public Peak(long memoryUs) {
    this.memoryUs = memoryUs;
  }

  public void add(long nowUs, long delayUs) {
    if (delayUs > us(nowUs)) {
      lengthUs = delayUs;
      seenUs = nowUs;
    }
  }

  public long us(long nowUs) {
    return lengthUs * Math.clamp(memoryUs - (nowUs - seenUs), 0, memoryUs) / memoryUs;
  }
}
