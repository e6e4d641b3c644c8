package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

/** Bytes that may be sent now. What is urgent may overdraw it, and the rest then waits longer. */
final class Bucket {
  private double credit;
  private double overdraft;
  private long filledUs = LONG_AGO;

  void fill(long nowUs, double bytesPerSecond, double burstBytes) {
    credit = Math.min(burstBytes, credit + bytesPerSecond * (nowUs - filledUs) / SECOND);
    overdraft = burstBytes;
    filledUs = nowUs;
  }

  boolean allows(boolean urgent) {
    return credit > (urgent ? -overdraft : 0);
  }

  void spend(int bytes) {
    credit -= bytes;
  }
}
