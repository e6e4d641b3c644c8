package harrow.protocol.frame;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.link.Channel;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Frames that carry a view's messages, heard only from that view's members (O1 to O6). */
public sealed interface StreamFrame extends Frame
    permits StreamFrame.Submit,
        StreamFrame.Resubmit,
        StreamFrame.Ordered,
        StreamFrame.Shared,
        StreamFrame.Unreachable,
        ReceiptFrame {
  static List<Kind> kinds() {
    return List.of(
        new Kind(0, Submit.class, in -> new Submit(in.id(), Entry.readAll(in))),
        new Kind(1, Ordered.class, Ordered::read),
        new Kind(3, Shared.class, Shared::read),
        new Kind(4, Unreachable.class, in -> new Unreachable(in.id(), in.bits(Roster.MAX_MEMBERS))),
        new Kind(5, Resubmit.class, in -> new Resubmit(in.id(), in.bits(Roster.MAX_MEMBERS))));
  }

  long view();

  @Override
  default Urgency urgency() {
    return Urgency.MESSAGES;
  }

  /** Sends it in place of any frame of its kind and view that has not left yet (L5). */
  default void postTo(Channel link) {
    link.post(view() + Codec.typeOf(getClass()), Codec.encode(this));
  }

  /** The same for a frame that is made only as it leaves. */
  static <T extends StreamFrame> void post(
      Channel link, long view, Class<T> kind, Supplier<T> frame) {
    link.post(view + Codec.typeOf(kind), () -> Codec.encode(frame.get()));
  }

  /** Up to the sequencer. */
  record Submit(long view, List<Entry> entries) implements StreamFrame {
    @Override
    public void write(Writer out) {
      out.id(view).list(entries, Entry::write);
    }
  }

  /** Down to the senders at those places: what you submitted was dropped, and now has room (O9). */
  record Resubmit(long view, BitSet places) implements StreamFrame {
    @Override
    public void write(Writer out) {
      out.id(view).bits(places);
    }
  }

  /**
   * Messages in their order.
   *
   * @param first the position of the first of them
   * @param stable how many every member has acknowledged, or -1 until all have installed the view
   * @param limit roughly the weight that all senders together may have unnumbered (O8), or 0 if the
   *     frame does not say
   */
  record Ordered(long view, long first, long stable, long limit, List<Entry> entries)
      implements StreamFrame {
    /** The limit keeps only the four leading bits that the wire carries. */
    public Ordered {
      limit = Math.clamp(limit, 0, Integer.MAX_VALUE);
      limit -= limit % Math.max(1, Long.highestOneBit(limit) >> 3);
    }

    public Ordered(long view, long first, long stable, List<Entry> entries) {
      this(view, first, stable, 0, entries);
    }

    @Override
    public void write(Writer out) {
      out.id(view).number(first).number(stable + 1).roughly(limit).list(entries, Entry::write);
    }

    static Ordered read(Reader in) {
      return new Ordered(in.id(), in.number(), in.number() - 1, in.roughly(), Entry.readAll(in));
    }
  }

  /** From a parent: take these, and pass them on to the members at those places (O10). */
  record Shared(Ordered run, BitSet onward) implements StreamFrame {
    public static final int MAX_ONWARD = 64;

    @Override
    public long view() {
      return run.view;
    }

    @Override
    public void write(Writer out) {
      run.write(out);
      out.bits(onward);
    }

    static Shared read(Reader in) {
      Shared shared = new Shared(Ordered.read(in), in.bits(Roster.MAX_MEMBERS));
      require(shared.onward.cardinality() <= MAX_ONWARD, "too many to pass on to");
      return shared;
    }
  }

  /** From a courier to its parent: what I was given for the members at these places is lost. */
  record Unreachable(long view, BitSet places) implements StreamFrame {
    @Override
    public void write(Writer out) {
      out.id(view).bits(places);
    }

    @Override
    public Urgency urgency() {
      return Urgency.CONTROL;
    }
  }
}
