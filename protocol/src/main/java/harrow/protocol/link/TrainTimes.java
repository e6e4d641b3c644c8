package harrow.protocol.link;

import static harrow.protocol.station.Agenda.NEVER;

/** When the packets of one {@link Train} were answered. */
final class TrainTimes {
  final Train train;
  private int arrived;
  private long firstUs = NEVER;
  private long lastUs = NEVER;
  private long longestGapUs;

  TrainTimes(Train train) {
    this.train = train;
  }

  /** That link's peer has said how many padded packets it has had. Returns whether that is news. */
  boolean onCount(Link link, long cameUs) {
    if (link != train.link() || isThrough() || train.counted() <= arrived) {
      return false;
    }
    longestGapUs = arrived == 0 ? 0 : Math.max(longestGapUs, cameUs - lastUs);
    arrived = train.counted();
    firstUs = Math.min(firstUs, cameUs);
    lastUs = cameUs;
    return true;
  }

  boolean isThrough() {
    return train.isThrough(arrived);
  }

  /** When the first answer would come on an idle path. */
  long earliestUs() {
    return train.sentUs() + train.link().minRttUs();
  }

  /** How long it took to get through, with whatever was queued ahead of it. */
  long tookUs() {
    return lastUs - earliestUs();
  }

  /** The same without that queue. */
  long spreadUs() {
    return lastUs - firstUs;
  }

  /** The part of that which neither a lost answer nor a pause of the peer explains. */
  long steadySpreadUs() {
    return spreadUs() - longestGapUs;
  }
}
