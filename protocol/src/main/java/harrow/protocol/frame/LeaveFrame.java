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

  /** My view is without you, and these members of your last one have stopped sending in it. */
  record Released(String group, long view, BitSet stopped) implements LeaveFrame {
    @Override
    public void write(Writer out) {
      out.id(view).bits(stopped);
    }
  }
}
