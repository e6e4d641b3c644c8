package harrow.protocol.frame;

import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;

/** Frames of a polite leave (V10, V11). */
public sealed interface LeaveFrame extends Frame.ForGroup {
  static List<Kind> kinds() {
    return List.of(
        new Kind(
            0,
            Gone.class,
            in ->
                new Gone(
                    in.text(),
                    in.id(),
                    in.id(),
                    in.bits(Roster.MAX_MEMBERS),
                    SignedLeave.readAll(in))),
        new Kind(
            1,
            Released.class,
            in ->
                new Released(
                    in.text(), in.id(), in.bits(Roster.MAX_MEMBERS), in.bits(Roster.MAX_MEMBERS))));
  }

  @Override
  default Urgency urgency() {
    return Urgency.URGENT;
  }

  /**
   * This incarnation of the sender has left, and that was its last view.
   *
   * @param others members of that view who have left too, and whose nodes may since have stopped
   * @param leaves the sender's signature first, and then any that it passes on
   */
  record Gone(String group, long incarnation, long view, BitSet others, List<SignedLeave> leaves)
      implements LeaveFrame {
    /** Of one that knows of no other, and gives no signature. */
    public Gone(String group, long incarnation, long view) {
      this(group, incarnation, view, new BitSet(), List.of());
    }

    @Override
    public void write(Writer out) {
      out.id(incarnation).id(view).bits(others).list(leaves, SignedLeave::write);
    }
  }

  /**
   * I will never send in that view, your last, and nor will these other members of it.
   *
   * @param left those of them that have left the group, and so will send in no other view either
   */
  record Released(String group, long view, BitSet stopped, BitSet left) implements LeaveFrame {
    /** Of one that knows of no other leaver. */
    public Released(String group, long view, BitSet stopped) {
      this(group, view, stopped, new BitSet());
    }

    @Override
    public void write(Writer out) {
      out.id(view).bits(stopped).bits(left);
    }
  }
}
