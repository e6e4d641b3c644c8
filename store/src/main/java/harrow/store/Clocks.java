package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * The readings in an offer (X2). A node whose three agree gives only the first.
 *
 * @param isSettled see {@link HybridClock}
 */
record Clocks(long valuesUs, boolean isSettled, long postsUs, long wallUs) {
  private static final long SAME_US = SECOND / 2;

  private Clocks(long allUs, boolean isSettled) {
    this(allUs, isSettled, allUs, allUs);
  }

  static Clocks of(Records records) {
    long valuesUs = records.clock.nowUs();
    boolean isSettled = records.clock.isSettled();
    Clocks exact = new Clocks(valuesUs, isSettled, records.postClock().nowUs(), records.wallUs());
    return exact.postsUs - Math.min(valuesUs, exact.wallUs) < SAME_US
        ? new Clocks(valuesUs, isSettled)
        : exact;
  }

  boolean differ() {
    return !equals(new Clocks(valuesUs, isSettled));
  }

  void writeFirst(Writer out) {
    out.id(valuesUs).flag(isSettled);
  }

  static Clocks readFirst(Reader in) {
    return new Clocks(in.id(), in.flag());
  }

  void writeRest(Writer out) {
    out.id(postsUs).id(wallUs);
  }

  Clocks withRest(Reader in) {
    return in.remaining() > 0 ? new Clocks(valuesUs, isSettled, in.id(), in.id()) : this;
  }
}
