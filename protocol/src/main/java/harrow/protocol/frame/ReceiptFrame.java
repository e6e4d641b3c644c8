package harrow.protocol.frame;

import harrow.protocol.link.Channel;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Frames that carry the proof that a view's messages were delivered (A2, A3, A8, A9). */
public sealed interface ReceiptFrame extends StreamFrame {
  /** As many as fit a frame that is sent unreliably (L19). */
  int MAX_EARLY_SUMS = 24;

  static List<Kind> kinds() {
    return List.of(
        new Kind(0, Ack.class, Ack::read),
        new Kind(1, Totals.class, Totals::read),
        new Kind(2, Trace.class, in -> new Trace(in.id(), in.number())),
        new Kind(3, Parts.class, Parts::read),
        new Kind(4, Slack.class, in -> new Slack(in.id(), Room.read(in))),
        new Kind(
            5,
            SiteSums.class,
            in ->
                new SiteSums(
                    in.id(), (int) in.fixed(Integer.BYTES), in.list(MAX_EARLY_SUMS, TagSum::read))),
        new Kind(
            6,
            EarlyTotals.class,
            in -> new EarlyTotals(in.id(), in.list(MAX_EARLY_SUMS, TagSum::read))));
  }

  /** Sends those sums unreliably, in as many frames as they need. */
  static void sendEarly(
      Channel link, List<TagSum> sums, Function<List<TagSum>, ReceiptFrame> frame) {
    for (int from = 0; from < sums.size(); from += MAX_EARLY_SUMS) {
      link.sendUnreliably(
          Codec.encode(
              frame.apply(sums.subList(from, Math.min(sums.size(), from + MAX_EARLY_SUMS)))));
    }
  }

  /**
   * Up the tree: the signers have delivered the entries after a position, and these are the sums of
   * their tags, one for each.
   *
   * @param serial rises when the sender begins again, as it does whenever the signers change
   * @param start the signers have delivered this many, and no sums of those will come
   */
  record Ack(long view, long serial, Signers signers, long start, long after, long[] sums)
      implements ReceiptFrame {
    public static final int MAX_SUMS = 4096;

    @Override
    public void write(Writer out) {
      signers.write(out.id(view).number(serial));
      out.number(start).number(after - start).number(sums.length);
      for (long sum : sums) {
        out.id(sum);
      }
    }

    static Ack read(Reader in) {
      long view = in.id();
      long serial = in.number();
      Signers signers = Signers.read(in);
      long start = in.number();
      long after = start + in.number();
      long[] sums = new long[in.upTo(Math.min(MAX_SUMS, in.remaining()))];
      Arrays.setAll(sums, _ -> TagSum.reduce(in.id()));
      return new Ack(view, serial, signers, start, after, sums);
    }
  }

  /**
   * Down the tree: the sums of all members' tags, for the latest entries of some senders below.
   *
   * @param congested whether any member on their way has a congested link in the tree (O7)
   */
  record Totals(long view, long stable, boolean congested, Signers signers, List<TagSum> sums)
      implements ReceiptFrame {
    @Override
    public void write(Writer out) {
      signers.write(out.id(view).number(stable + 1).flag(congested));
      out.list(sums, TagSum::write);
    }

    static Totals read(Reader in) {
      return new Totals(
          in.id(),
          in.number() - 1,
          in.flag(),
          Signers.read(in),
          in.list(Roster.MAX_MEMBERS, TagSum::read));
    }
  }

  /** What has room for work that only saves time (A10). Each includes the one before. */
  enum Room {
    NONE,
    UPLINKS,
    PROCESSORS;

    public Room atMost(Room other) {
      return compareTo(other) <= 0 ? this : other;
    }

    void write(Writer out) {
      out.flag(this != NONE).flag(this == PROCESSORS);
    }

    static Room read(Reader in) {
      boolean uplinks = in.flag();
      boolean processors = in.flag();
      return !uplinks ? NONE : processors ? PROCESSORS : UPLINKS;
    }
  }

  /** The room that there is: from a child, in its subtree; from a parent, everywhere. */
  record Slack(long view, Room room) implements ReceiptFrame {
    @Override
    public void write(Writer out) {
      room.write(out.id(view));
    }

    @Override
    public Urgency urgency() {
      return Urgency.ROUTINE;
    }
  }

  /**
   * To the head of the senders' site: the sums of the tags of this site's members, or of some.
   *
   * @param checksum the {@link Signers#checksum} of those
   */
  record SiteSums(long view, int checksum, List<TagSum> sums) implements ReceiptFrame {
    @Override
    public void write(Writer out) {
      out.id(view).fixed(checksum, Integer.BYTES).list(sums, TagSum::write);
    }
  }

  /** Down from a head: the sums of all members' tags, each once, made from those of the sites. */
  record EarlyTotals(long view, List<TagSum> sums) implements ReceiptFrame {
    @Override
    public void write(Writer out) {
      out.id(view).list(sums, TagSum::write);
    }
  }

  /** From a sender whose total was false: what went into your sum at that position? */
  record Trace(long view, long position) implements ReceiptFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(position);
    }
  }

  /** What the member at that place gave towards a sum. */
  record Part(int from, Signers signers, long sum) {}

  /** The answer to a trace: the sender's own tag, and each child's sum. */
  record Parts(long view, long position, List<Part> parts) implements ReceiptFrame {
    /** Several times as many children as a parent is meant to have. */
    public static final int MAX_PARTS = 256;

    @Override
    public void write(Writer out) {
      out.id(view)
          .number(position)
          .list(
              parts,
              (part, w) -> {
                part.signers.write(w.number(part.from));
                w.id(part.sum);
              });
    }

    static Parts read(Reader in) {
      return new Parts(
          in.id(),
          in.number(),
          in.list(
              MAX_PARTS,
              each -> new Part(each.upTo(Roster.MAX_MEMBERS), Signers.read(each), each.id())));
    }
  }
}
