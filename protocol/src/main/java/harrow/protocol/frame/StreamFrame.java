package harrow.protocol.frame;

import harrow.protocol.link.Urgency;
import harrow.protocol.wire.Writer;
import java.util.List;

/** Frames that carry a view's messages, heard only from that view's members (O1 to O6). */
public sealed interface StreamFrame extends Frame {
  long view();

  @Override
  default Urgency urgency() {
    return Urgency.MESSAGES;
  }

  /** Up to the sequencer. */
  record Submit(long view, List<Entry> entries) implements StreamFrame {
    @Override
    public void write(Writer out) {
      out.id(view).list(entries, Entry::write);
    }
  }

  /**
   * Messages in their order.
   *
   * @param first the position of the first of them
   * @param stable how many every member has acknowledged, or -1 until all have installed the view
   */
  record Ordered(long view, long first, long stable, List<Entry> entries) implements StreamFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(first).number(stable + 1).list(entries, Entry::write);
    }
  }

  /** All whom my last report covered have delivered this many. */
  record Ack(long view, long acknowledged) implements StreamFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(acknowledged);
    }
  }
}
