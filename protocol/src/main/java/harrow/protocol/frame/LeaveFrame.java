package harrow.protocol.frame;

import harrow.protocol.link.Urgency;
import harrow.protocol.wire.Writer;
import java.util.BitSet;

/** Frames of a polite leave (V10, V11). */
public sealed interface LeaveFrame extends Frame.ForGroup {
  @Override
  default Urgency urgency() {
    return Urgency.URGENT;
  }

  /** This incarnation of the sender has left, and that was its last view. */
  record Gone(String group, long incarnation, long view) implements LeaveFrame {
    @Override
    public void write(Writer out) {
      out.id(incarnation).id(view);
    }
  }

  /** I will never send in that view, your last, and nor will these other members of it. */
  record Released(String group, long view, BitSet stopped) implements LeaveFrame {
    @Override
    public void write(Writer out) {
      out.id(view).bits(stopped);
    }
  }
}
