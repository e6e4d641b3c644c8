package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.congestion.UplinkController;

/**
 * The losses of all relayed links, which have one vote between them (L10). They share the leg to
 * the relay, so one short outage there would otherwise count once for each, and pass for overflow.
 */
final class SharedLeg {
  private int settled;
  private int lost;
  private long reportedUs = LONG_AGO;

  /** One link has lost so many of the chunks that it sent up to that time. */
  void onReport(UplinkController controller, long nowUs, long sentUs, int settledNow, int lostNow) {
    settled += settledNow;
    lost += lostNow;
    if (nowUs - reportedUs >= UplinkController.REPORT_US) {
      controller.onLoss(nowUs, sentUs, lost / (double) settled);
      reportedUs = nowUs;
      settled = lost = 0;
    }
  }
}
