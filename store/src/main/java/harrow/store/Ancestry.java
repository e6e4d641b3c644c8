package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who put a value, and which values of its key the put had seen (X12). It is a version vector that
 * may leave entries out, so it can hide that a value was seen, and never that one was not.
 *
 * @param writer one run of a node on one file. A device's name would not do, since a disk that was
 *     emptied or restored has not seen all that its device has put.
 * @param own earlier writers of the same device, whose values this one deletes
 * @param others the writers of other devices, whose values stay beneath it
 */
public record Ancestry(long writer, List<Entry> own, List<Entry> others) {
  /** All the values of that writer up to that time. */
  public record Entry(long writer, long timeUs) {
    private void write(Writer out) {
      out.number(writer).id(timeUs);
    }

    private static Entry read(Reader in) {
      return new Entry(in.number(), in.id());
    }
  }

  /** So many fill six bytes of a number on the wire. */
  public static final int WRITER_BITS = 42;

  static final int ENTRY_BYTES = WRITER_BITS / 7 + Long.BYTES;

  /**
   * All values from before the store's format 4 count as this one writer's, so each has seen the
   * lower ones. No run has this number.
   */
  static final long EARLIER_FORMATS = 0;

  /** That of a record which no run has put. */
  static final Ancestry NONE = new Ancestry(EARLIER_FORMATS, List.of(), List.of());

  /** One for each member of the largest group. */
  static final int MAX_ENTRIES = 2048;

  Stream<Entry> entries() {
    return Stream.concat(own.stream(), others.stream());
  }

  int size() {
    return own.size() + others.size();
  }

  void write(Writer out) {
    out.number(writer).list(own, Entry::write).list(others, Entry::write);
  }

  static Ancestry read(Reader in) {
    return new Ancestry(
        in.number(), in.list(MAX_ENTRIES, Entry::read), in.list(MAX_ENTRIES, Entry::read));
  }
}
