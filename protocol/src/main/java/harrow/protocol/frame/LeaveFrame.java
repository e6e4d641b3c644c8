package harrow.protocol.frame;

import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;

/** Frames of a polite leave (V10, V11, V17). */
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
                    in.flag(),
                    SignedLeave.readAll(in))),
        new Kind(
            1,
            Released.class,
            in -> new Released(in.text(), in.id(), in.flag(), SignedLeave.readAll(in))),
        new Kind(
            2,
            Gather.class,
            in -> new Gather(in.text(), in.id(), in.upTo(Roster.MAX_MEMBERS), in.flag())),
        new Kind(
            3,
            Subtotal.class,
            in ->
                new Subtotal(
                    in.text(),
                    in.id(),
                    in.upTo(Roster.MAX_MEMBERS),
                    StopSums.read(in),
                    SignedLeave.readAll(in))),
        new Kind(
            4,
            Total.class,
            in ->
                new Total(
                    in.text(),
                    in.id(),
                    in.upTo(Roster.MAX_MEMBERS),
                    StopSums.read(in),
                    SignedLeave.readAll(in))));
  }

  @Override
  default Urgency urgency() {
    return Urgency.URGENT;
  }

  /**
   * This incarnation of the sender has left, and that was its last view.
   *
   * @param others members of that view who have left too, and whose nodes may since have stopped
   * @param toEveryone whether every member of that view is being told (V14)
   * @param leaves the sender's signature first, and then any that it passes on
   */
  record Gone(
      String group,
      long incarnation,
      long view,
      BitSet others,
      boolean toEveryone,
      List<SignedLeave> leaves)
      implements LeaveFrame {
    /** Of one that knows of no other, and gives no signature. */
    public Gone(String group, long incarnation, long view) {
      this(group, incarnation, view, new BitSet(), false, List.of());
    }

    @Override
    public void write(Writer out) {
      out.id(incarnation).id(view).bits(others).flag(toEveryone).list(leaves, SignedLeave::write);
    }
  }

  /**
   * I will never send in that view, your last, nor in any other that lists you.
   *
   * @param isWitness whether the sender was in that view and stays, so that it remembers the leave
   * @param leaves of others of its members, whose nodes may have stopped without telling you
   */
  record Released(String group, long view, boolean isWitness, List<SignedLeave> leaves)
      implements LeaveFrame {
    /** Of a node that is no member. */
    public Released(String group, long view) {
      this(group, view, false, List.of());
    }

    @Override
    public void write(Writer out) {
      out.id(view).flag(isWitness).list(leaves, SignedLeave::write);
    }
  }

  /**
   * Along the tree: the member at that place has left that view, so its block's tags are wanted.
   *
   * @param toChild whether the sender waits for a {@link Subtotal}
   */
  record Gather(String group, long view, int leaver, boolean toChild) implements LeaveFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(leaver).flag(toChild);
    }
  }

  /**
   * Up the tree: the tags of the sender's subtree, for the block of that place.
   *
   * @param leaves of members that left before the view reached them
   */
  record Subtotal(String group, long view, int leaver, StopSums sums, List<SignedLeave> leaves)
      implements LeaveFrame {
    @Override
    public void write(Writer out) {
      sums.write(out.id(view).number(leaver));
      out.list(leaves, SignedLeave::write);
    }
  }

  /** Down the tree: the same of all the members that the echo has reached. */
  record Total(String group, long view, int leaver, StopSums sums, List<SignedLeave> leaves)
      implements LeaveFrame {
    @Override
    public void write(Writer out) {
      sums.write(out.id(view).number(leaver));
      out.list(leaves, SignedLeave::write);
    }
  }
}
