package harrow.protocol.register;

import harrow.protocol.roster.Member;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The order of the runs in which this node's views have listed each device as one that belongs.
 * Unlike a serial number, that order does not depend on the device's disk (G8).
 */
final class ListedRuns {
  /** Overflow forgets a device's earliest run, whose leave then goes by its number. */
  private static final int MAX_RUNS = 8;

  /** Each is a device's name, and then its runs from the latest back. */
  private final Map<String, byte[]> records = new LinkedHashMap<>();

  private long version;

  void restore(byte[] record) {
    Reader in = new Reader(record);
    String device = in.text();
    if (in.remaining() > 0 && in.remaining() % Long.BYTES == 0) {
      records.put(device, record);
    }
  }

  void onListed(Member member) {
    long run = member.origin().run();
    long[] known = runsOf(member.name());
    if (known.length == 0 || known[0] != run) {
      Writer out = new Writer(48).text(member.name()).id(run);
      for (int i = 0; i < Math.min(known.length, MAX_RUNS - 1); i++) {
        out.id(known[i]);
      }
      records.put(member.name(), out.toBytes());
      version++;
    }
  }

  /** Whether it is a leave, and its device has belonged in a later run than the one that signed. */
  boolean outlive(Registration leave) {
    long[] known = runsOf(leave.device());
    for (int i = 0; i < known.length; i++) {
      if (leave.isLeaveBy(known[i])) {
        return i > 0;
      }
    }
    return false;
  }

  private long[] runsOf(String device) {
    if (!(records.get(device) instanceof byte[] record)) {
      return new long[0];
    }
    Reader in = new Reader(record);
    var _ = in.text();
    long[] runs = new long[in.remaining() / Long.BYTES];
    for (int i = 0; i < runs.length; i++) {
      runs[i] = in.id();
    }
    return runs;
  }

  void forget(String device) {
    records.remove(device);
  }

  List<byte[]> records() {
    return List.copyOf(records.values());
  }

  /** Grows with every run that is noted. */
  long version() {
    return version;
  }
}
