package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** The readings in an offer (X2). A node whose three agree gives only the first. */
record Clocks(long valuesUs, long postsUs, long wallUs) {
  private static final long SAME_US = SECOND / 2;

  Clocks(long allUs) {
    this(allUs, allUs, allUs);
  }

  static Clocks of(Records records) {
    long valuesUs = records.clock.nowUs();
    Clocks exact = new Clocks(valuesUs, records.postClock().nowUs(), records.wallUs());
    return exact.postsUs - Math.min(valuesUs, exact.wallUs) < SAME_US
        ? new Clocks(valuesUs)
        : exact;
  }

  boolean differ() {
    return !equals(new Clocks(valuesUs));
  }

  void writeRest(Writer out) {
    out.id(postsUs).id(wallUs);
  }

  static Clocks read(long valuesUs, Reader rest) {
    return rest.remaining() > 0 ? new Clocks(valuesUs, rest.id(), rest.id()) : new Clocks(valuesUs);
  }
}
