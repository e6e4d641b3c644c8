package harrow.protocol.frame;

import harrow.crypto.Hash;
import harrow.protocol.keytree.Step;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Frames of one attempt at a new view (V1 to V9). */
public sealed interface RollCallFrame extends Frame.ForGroup {
  static List<Kind> kinds() {
    return List.of(
        new Kind(0, Call.class, in -> Call.read(in.text(), in)),
        new Kind(1, Decline.class, in -> new Decline(in.text(), in.id())),
        new Kind(2, Answer.class, in -> Answer.read(in.text(), in)),
        new Kind(3, Install.class, in -> Install.read(in.text(), in)),
        new Kind(4, Fetch.class, in -> new Fetch(in.text(), in.id(), in.id(), in.number())),
        new Kind(5, Tail.class, in -> Tail.read(in.text(), in)),
        new Kind(
            6,
            Vouch.class,
            in -> new Vouch(in.text(), in.id(), in.list(Vouch.MOST, Voucher::read))),
        new Kind(7, Doubt.class, in -> new Doubt(in.text(), in.id(), in.flag())),
        new Kind(8, CallOff.class, in -> new CallOff(in.text(), in.id())));
  }

  int MAX_BASES = 3;

  /**
   * How many leavers the holdings of one answer or install may name together: as many as if four
   * views of the greatest size had emptied. With it, the longest of either fits a frame (V15).
   */
  int MAX_DEPARTED = 4 * Roster.MAX_MEMBERS;

  long attempt();

  @Override
  default Urgency urgency() {
    return Urgency.URGENT;
  }

  /** Why a view is being changed. It is only for logs. */
  enum Cause {
    JOIN,
    MERGE,
    LEAVE,
    LOSS,
    RETRY,
    AGE,
    STALL
  }

  /**
   * Down the tree.
   *
   * @param height of the whole tree, as its root knows it
   * @param bases the rosters that the sender holds
   * @param audit whether each member must sign its answer (V20)
   * @param early whether it stops nobody, and may never be decided (V21)
   * @param exempt those who need not, by their places in the view that {@code heard} names
   * @param heard those that the root has a sound way to, and for whom nobody else need wait (T9)
   */
  record Call(
      String group,
      long attempt,
      Cause cause,
      int depth,
      int height,
      List<Long> bases,
      boolean audit,
      boolean early,
      BitSet exempt,
      Heard heard)
      implements RollCallFrame {
    private static final int AUDIT = 1;
    private static final int EARLY = 2;

    /** Of a tree that is shallow. */
    public Call(String group, long attempt, Cause cause, int depth, List<Long> bases) {
      this(
          group,
          attempt,
          cause,
          depth,
          0,
          bases,
          false,
          false,
          new BitSet(),
          new Heard(0, new BitSet()));
    }

    @Override
    public void write(Writer out) {
      out.id(attempt)
          .number(Codec.codeOf(cause))
          .number(depth)
          .number(height)
          .list(bases, (base, w) -> w.id(base))
          .number((audit ? AUDIT : 0) | (early ? EARLY : 0))
          .bits(exempt)
          .id(heard.view())
          .bits(heard.places());
    }

    static Call read(String group, Reader in) {
      long attempt = in.id();
      Cause cause = in.oneOf(Cause.values());
      int depth = in.upTo(TreeFrame.Place.MAX_DEPTH);
      int height = in.upTo(TreeFrame.Place.MAX_DEPTH);
      List<Long> bases = in.list(MAX_BASES, Reader::id);
      long flags = in.number();
      return new Call(
          group,
          attempt,
          cause,
          depth,
          height,
          bases,
          (flags & AUDIT) != 0,
          (flags & EARLY) != 0,
          in.bits(Roster.MAX_MEMBERS),
          new Heard(in.id(), in.bits(Roster.MAX_MEMBERS)));
    }
  }

  /** Members of that view, by their places. */
  record Heard(long view, BitSet places) {}

  /**
   * Up the tree: the answer to that early call, if any, is out of date (V21).
   *
   * @param suspects whether a member below is suspect, so that a view should be prepared without it
   */
  record Doubt(String group, long attempt, boolean suspects) implements RollCallFrame {
    @Override
    public void write(Writer out) {
      out.id(attempt).flag(suspects);
    }
  }

  /** Down the tree: the root has decided nothing, so the old view goes on (V23). */
  record CallOff(String group, long attempt) implements RollCallFrame {
    @Override
    public void write(Writer out) {
      out.id(attempt);
    }
  }

  /** Either way: do not wait for me. */
  record Decline(String group, long attempt) implements RollCallFrame {
    @Override
    public void write(Writer out) {
      out.id(attempt);
    }
  }

  /**
   * What some members have delivered of the view that they come from; view 0 stands for none.
   *
   * @param floor the least that any of them has delivered
   * @param cut the most
   * @param departed members of that view known to have left politely
   * @param history of the entries up to the cut
   * @param leaves the signatures of those who have left, unchecked
   */
  record Holding(
      long view, long floor, long cut, BitSet departed, Digest history, List<SignedLeave> leaves) {
    /** Without a history, as of a view in which nothing was delivered. */
    public Holding(long view, long floor, long cut, BitSet departed) {
      this(view, floor, cut, departed, Digest.NONE, List.of());
    }

    /**
     * Of a joiner whose device has been in the group before (V24). It is told from a view's by a
     * floor above its cut. A build that cannot tell takes it for a view that it has missed.
     *
     * @param end where that membership ended, as in a {@link SignedLeave}
     * @param awayMs at least so long ago
     */
    public static Holding ofReturn(long end, long awayMs) {
      return new Holding(end, awayMs + 1, 0, new BitSet());
    }

    /** Whether its members have had no view since they joined. */
    public boolean isOfJoiners() {
      return view == 0 || floor > cut;
    }

    public long awayMs() {
      return floor - 1;
    }

    public Holding with(Holding other) {
      BitSet all = (BitSet) departed.clone();
      all.or(other.departed);
      Holding furthest = other.cut > cut ? other : this;
      return new Holding(
          view,
          Math.min(floor, other.floor),
          furthest.cut,
          all,
          furthest.history,
          Stream.concat(leaves.stream(), other.leaves.stream()).distinct().toList());
    }

    public Holding withLeaves(List<SignedLeave> others) {
      return new Holding(view, floor, cut, departed, history, others);
    }

    void write(Writer out) {
      // The low bit says whether leaves follow, since terms may have thousands of these.
      out.id(view).number(floor << 1 | (leaves.isEmpty() ? 0 : 1)).number(cut).bits(departed);
      if (cut > 0) {
        history.write(out);
      }
      if (!leaves.isEmpty()) {
        out.list(leaves, SignedLeave::write);
      }
    }

    static Holding read(Reader in) {
      long view = in.id();
      long flagged = in.number();
      long floor = flagged >>> 1;
      long cut = in.number();
      return new Holding(
          view,
          floor,
          cut,
          in.bits(Roster.MAX_MEMBERS),
          cut > 0 ? Digest.read(in) : Digest.NONE,
          (flagged & 1) != 0 ? SignedLeave.readAll(in) : List.of());
    }
  }

  /** The members of a subtree that come from one view. */
  record Party(Holding holding, Delta members) {
    void write(Writer out) {
      holding.write(out);
      members.write(out);
    }
  }

  /** Up the tree: a subtree's blinded key, who is in it, and their receipts. */
  record Answer(
      String group,
      long attempt,
      byte[] blinded,
      List<Party> parties,
      List<Long> bases,
      List<Receipts> receipts)
      implements RollCallFrame {
    /** Of members that come from no view. */
    public Answer(
        String group, long attempt, byte[] blinded, List<Party> parties, List<Long> bases) {
      this(group, attempt, blinded, parties, bases, List.of());
    }

    @Override
    public void write(Writer out) {
      out.id(attempt)
          .raw(blinded)
          .list(parties, Party::write)
          .list(bases, (base, w) -> w.id(base))
          .list(receipts, Receipts::write);
    }

    static Answer read(String group, Reader in) {
      return new Answer(
          group,
          in.id(),
          in.raw(Step.KEY_BYTES),
          in.list(Roster.MAX_MEMBERS, r -> new Party(Holding.read(r), Delta.read(group, r))),
          in.list(MAX_BASES, Reader::id),
          Receipts.readAll(in));
    }
  }

  /** Ahead of an answer to an audit: the signatures of some of those that it will list (V20). */
  record Vouch(String group, long attempt, List<Voucher> vouchers) implements RollCallFrame {
    public static final int MOST = 64;

    @Override
    public void write(Writer out) {
      out.id(attempt).list(vouchers, Voucher::write);
    }
  }

  /** The members of the new view, by their places in it, that come from one old view. */
  record Origin(Holding holding, BitSet movers) {
    public void write(Writer out) {
      holding.write(out);
      out.bits(movers);
    }

    static Origin read(Reader in) {
      return new Origin(Holding.read(in), in.bits(Roster.MAX_MEMBERS));
    }
  }

  /**
   * Down the tree: the new view, and the steps from the receiver's secret up to its key.
   *
   * @param marked the members with whose markers its order begins (A5)
   */
  record Install(
      String group,
      long attempt,
      Delta members,
      int sequencer,
      List<Origin> origins,
      BitSet marked,
      boolean closed,
      byte[] commitment,
      List<Step> steps,
      List<Receipts> receipts)
      implements RollCallFrame {
    /** For a receiver that needs no receipts. */
    public Install(
        String group,
        long attempt,
        Delta members,
        int sequencer,
        List<Origin> origins,
        byte[] commitment,
        List<Step> steps) {
      this(
          group,
          attempt,
          members,
          sequencer,
          origins,
          new BitSet(),
          false,
          commitment,
          steps,
          List.of());
    }

    @Override
    public void write(Writer out) {
      out.id(attempt);
      members.write(out);
      out.number(sequencer).list(origins, Origin::write).bits(marked);
      out.flag(closed).raw(commitment);
      out.list(steps, Step::write).list(receipts, Receipts::write);
    }

    static Install read(String group, Reader in) {
      return new Install(
          group,
          in.id(),
          Delta.read(group, in),
          in.upTo(Roster.MAX_MEMBERS),
          in.list(Roster.MAX_MEMBERS, Origin::read),
          in.bits(Roster.MAX_MEMBERS),
          in.flag(),
          in.raw(Hash.BYTES),
          in.list(TreeFrame.Place.MAX_DEPTH, Step::read),
          Receipts.readAll(in));
    }
  }

  /**
   * Along the attempt's tree: I need that old view's messages, after that position and up to its
   * cut.
   */
  record Fetch(String group, long attempt, long view, long after) implements RollCallFrame {
    @Override
    public void write(Writer out) {
      out.id(attempt).id(view).number(after);
    }
  }

  /** Some of the messages that were asked for, still sealed, and each with a tag (V16). */
  record Tail(String group, long attempt, long view, long first, List<Entry> entries)
      implements RollCallFrame {
    @Override
    public void write(Writer out) {
      out.id(attempt).id(view).number(first).list(entries, Entry::write);
    }

    static Tail read(String group, Reader in) {
      return new Tail(group, in.id(), in.id(), in.number(), Entry.readTagged(in));
    }
  }
}
