package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

/** Measures a link by the peer's echoes of our clock (L2), for the link and for the whole node. */
final class Echoes {
  private final Stalls stalls;
  private final Pacer pacer;
  private final RoundTrip roundTrip;
  private final Window window;
  private final Detector detector;
  private long latestUs = LONG_AGO;

  Echoes(Links links, RoundTrip roundTrip, Window window, Detector detector) {
    stalls = links.stalls;
    pacer = links.pacer;
    this.roundTrip = roundTrip;
    this.window = window;
    this.detector = detector;
  }

  /** When we sent the newest packet that the peer had seen as it wrote that header. */
  static long sentUs(Header header, long nowUs) {
    return header.echo() == Header.NONE ? LONG_AGO : Header.timeOf(header.echo(), nowUs);
  }

  /** When we sent the newest packet that the peer has echoed. */
  long latestUs() {
    return latestUs;
  }

  /**
   * Takes an echo that is newer than all before it.
   *
   * @param awaited whether the link is up and watched, so that lateness would have counted
   */
  void measure(long nowUs, Header header, boolean awaited) {
    latestUs = sentUs(header, nowUs);
    long sampleUs = nowUs - latestUs - (long) header.held() * Header.STAMP_UNIT_US;
    if (awaited && (!roundTrip.isFar() || (detector.carriesMessages() && pacer.hasRoomToSpare()))) {
      stalls.echoCameLate(sampleUs - roundTrip.longUs());
    }
    long backUs = nowUs - Header.timeOf(header.stamp(), nowUs);
    if (roundTrip.echoed(nowUs, sampleUs, backUs, pacer.isKnownToBeThin())) {
      window.rerouted();
    }
  }
}
