package harrow.protocol.frame;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** Frames that build and mend a group's tree (T1 to T9). */
public sealed interface TreeFrame extends Frame.ForGroup {
  /** A way to the root is said to be no older than this, which outlasts any split. */
  int MAX_AGE_MS = 5000;

  static List<Kind> kinds() {
    return List.of(
        new Kind(0, Hello.class, in -> Hello.read(in.text(), in)),
        new Kind(1, Absent.class, in -> new Absent(in.text())),
        new Kind(2, Sighted.class, in -> new Sighted(in.text(), Contact.read(in), in.id())),
        new Kind(3, Attach.class, in -> new Attach(in.text())),
        new Kind(4, Detach.class, in -> new Detach(in.text())),
        new Kind(5, Seek.class, in -> new Seek(in.text(), in.id(), in.bits(Roster.MAX_MEMBERS))),
        new Kind(6, Lead.class, in -> Lead.read(in.text(), in)),
        new Kind(7, Report.class, in -> Report.read(in.text(), in)),
        new Kind(8, Alarm.class, in -> Alarm.read(in.text(), in)),
        new Kind(9, Check.class, in -> new Check(in.text())),
        new Kind(
            10, Latecomer.class, in -> new Latecomer(in.text(), Contact.readName(in), in.id())),
        new Kind(11, Twin.class, in -> Twin.read(in.text(), in)));
  }

  @Override
  default void write(Writer out) {}

  @Override
  default Urgency urgency() {
    return Urgency.CONTROL;
  }

  /**
   * Where a member hangs.
   *
   * @param path the ranks from the root down to the member itself
   * @param sure no link on that path is in doubt
   */
  record Place(List<Long> path, boolean sure) {
    public static final int MAX_DEPTH = 64;

    public long root() {
      return path.getFirst();
    }

    /** The best rank that a tree joined here is sure to have at its root. */
    public long surestRoot() {
      return sure ? root() : path.getLast();
    }

    /** How far below the root that member is on this path, or -1. Its site may have changed. */
    public int depthOf(long rank) {
      int depth = path.size() - 1;
      while (depth >= 0 && !Rank.sameNode(path.get(depth), rank)) {
        depth--;
      }
      return depth;
    }

    public Place below(long rank, boolean linkIsSure) {
      List<Long> longer = new ArrayList<>(path);
      longer.add(rank);
      return new Place(longer, sure && linkIsSure);
    }

    /**
     * T4: this place as it will be once a loop through that member has been opened at its best,
     * unless that is the member itself.
     */
    public Place without(long rank) {
      int at = depthOf(rank);
      if (at < 0) {
        return this;
      }
      List<Long> loop = path.subList(at, path.size());
      int best = loop.indexOf(Collections.min(loop));
      return best == 0 ? this : new Place(List.copyOf(loop.subList(best, loop.size())), false);
    }

    /** Whether a member can hang from here without closing a loop or outranking the root. */
    public boolean canCarry(long rank) {
      return root() < rank && isLoopFree(rank);
    }

    public boolean isLoopFree(long rank) {
      return depthOf(rank) < 0 && path.size() < MAX_DEPTH;
    }

    void write(Writer out) {
      out.list(path, (rank, w) -> w.id(rank)).flag(sure);
    }

    static Place read(Reader in) {
      List<Long> path = in.list(MAX_DEPTH, Reader::id);
      require(!path.isEmpty(), "an empty path");
      return new Place(path, in.flag());
    }
  }

  /**
   * To a member that may be in another tree, or have lost its own.
   *
   * @param invites the sender thinks that the receiver needs it as a parent
   * @param ageMs how long ago the root was last known to be at the other end of that way
   */
  record Hello(String group, Place place, boolean invites, int ageMs) implements TreeFrame {
    /** As a root sends it. */
    public Hello(String group, Place place, boolean invites) {
      this(group, place, invites, 0);
    }

    @Override
    public void write(Writer out) {
      place.write(out);
      out.flag(invites).number(ageMs);
    }

    static Hello read(String group, Reader in) {
      return new Hello(group, Place.read(in), in.flag(), in.upTo(MAX_AGE_MS));
    }
  }

  /** I am not in that group. */
  record Absent(String group) implements TreeFrame {}

  /** Up the tree: this member has that root, which is better than ours. */
  record Sighted(String group, Contact contact, long root) implements TreeFrame {
    public Sighted(String group, Link peer, long root) {
      this(group, peer.contact(), root);
    }

    @Override
    public void write(Writer out) {
      contact.write(out);
      out.id(root);
    }
  }

  /** Up the tree: that member of that view has come, or is coming, where the call has passed. */
  record Latecomer(String group, String name, long view) implements TreeFrame {
    @Override
    public void write(Writer out) {
      out.text(name).id(view);
    }

    @Override
    public Urgency urgency() {
      return Urgency.URGENT;
    }
  }

  /** Up the tree: is the root still there? It answers with a lead, which comes down again. */
  record Check(String group) implements TreeFrame {}

  /** Take me as a child. */
  record Attach(String group) implements TreeFrame {
    @Override
    public Urgency urgency() {
      return Urgency.URGENT;
    }
  }

  /** I am no longer your child. */
  record Detach(String group) implements TreeFrame {}

  /** To a child: I cannot reach the members at these places, so try them yourself (T7). */
  record Seek(String group, long view, BitSet places) implements TreeFrame {
    @Override
    public void write(Writer out) {
      out.id(view).bits(places);
    }
  }

  /**
   * From parent to child, on attaching and whenever the way to the root changes.
   *
   * @param view the parent's view, or 0 if it has none
   * @param open whether that view is still open
   * @param held how many of its messages the parent holds
   * @param route changes whenever something on its way up may have been lost
   * @param spanUs the longest round trip that is known in the tree
   * @param ageMs how long ago the root was last known to be at the other end of that way
   */
  record Lead(
      String group,
      Place place,
      long view,
      boolean open,
      long held,
      long route,
      int spanUs,
      int ageMs)
      implements TreeFrame {
    private static final int MAX_SPAN_US = 10_000_000;

    /** As a root sends it. */
    public Lead(
        String group, Place place, long view, boolean open, long held, long route, int spanUs) {
      this(group, place, view, open, held, route, spanUs, 0);
    }

    @Override
    public void write(Writer out) {
      place.write(out);
      out.id(view).flag(open).number(held).number(route).number(spanUs);
      out.number(ageMs);
    }

    static Lead read(String group, Reader in) {
      return new Lead(
          group,
          Place.read(in),
          in.id(),
          in.flag(),
          in.number(),
          in.number(),
          in.upTo(MAX_SPAN_US),
          in.upTo(MAX_AGE_MS));
    }
  }

  /** How much a subtree needs a new view; the later, the more. */
  enum Need {
    NONE,
    /** It holds members of more than one view. They can go on talking meanwhile. */
    MERGE,
    /** Someone in it is holding sends, and no roll call is under way there. */
    FROZEN
  }

  /** How a subtree's messages are getting on (O16). The later outweighs the earlier. */
  enum Pace {
    FINE,
    /** Somebody's have stood still for long. */
    STUCK,
    /** Some have been crossing a slow link, which may be all that the others wait for. */
    SLOW
  }

  /** Whether more devices are on their way into a subtree, so that a merge would need another. */
  enum Arrivals {
    NONE,
    /** A newcomer's site is starting. */
    LIKELY,
    /** A newcomer has attached, and no call would take it in until it is vetted (R7). */
    SURE
  }

  /**
   * From child to parent, whenever anything but the counts of messages changes.
   *
   * @param serial names this report in the acknowledgements that follow it
   * @param covered the members of the view for whom those acknowledgements speak (O4)
   * @param acknowledged how many messages all of those have delivered
   * @param departed the members known to have left politely
   * @param found members out of the tree that have answered a probe, and should be waited for
   * @param size how many members the subtree has, of any view, or one more than a view can list
   * @param height how many hops the subtree has below its top
   */
  record Report(
      String group,
      long view,
      long held,
      BitSet covered,
      BitSet departed,
      BitSet found,
      int size,
      Need need,
      Pace pace,
      int height,
      Arrivals arrivals)
      implements TreeFrame {
    /** Of a subtree that is shallow. */
    public Report(
        String group,
        long view,
        long held,
        BitSet covered,
        BitSet departed,
        BitSet found,
        int size,
        Need need) {
      this(group, view, held, covered, departed, found, size, need, Pace.FINE, 0, Arrivals.NONE);
    }

    /** What can be assumed of a subtree of that size while it installs that view. */
    public static Report awaiting(String group, long view, int size) {
      BitSet nobody = new BitSet();
      return new Report(group, view, 0, nobody, nobody, nobody, size, Need.NONE);
    }

    /** Whether a later one has no news. */
    public boolean saysTheSameAs(Report other) {
      return view == other.view
          && size == other.size
          && need == other.need
          && pace == other.pace
          && height == other.height
          && arrivals == other.arrivals
          && covered.equals(other.covered)
          && departed.equals(other.departed)
          && found.equals(other.found);
    }

    @Override
    public void write(Writer out) {
      out.id(view)
          .number(held)
          .bits(covered)
          .bits(departed)
          .bits(found)
          .number(size)
          .number(Codec.codeOf(need))
          .number(Codec.codeOf(pace))
          .number(height)
          .number(Codec.codeOf(arrivals));
    }

    static Report read(String group, Reader in) {
      int max = Roster.MAX_MEMBERS;
      return new Report(
          group,
          in.id(),
          in.number(),
          in.bits(max),
          in.bits(max),
          in.bits(max),
          in.upTo(max + 1),
          in.oneOf(Need.values()),
          in.oneOf(Pace.values()),
          in.upTo(Place.MAX_DEPTH),
          in.oneOf(Arrivals.values()));
    }
  }

  /**
   * Down the tree: two runs of that name are at large, and the second is to be kept out (V18).
   *
   * @param depth how many have passed this on, so that it cannot circle
   */
  record Twin(String group, String name, long kept, long barred, int depth) implements TreeFrame {
    @Override
    public void write(Writer out) {
      out.text(name).id(kept).id(barred).number(depth);
    }

    static Twin read(String group, Reader in) {
      return new Twin(group, Contact.readName(in), in.id(), in.id(), in.upTo(Place.MAX_DEPTH));
    }
  }

  /** Up the tree: the link to these members has been given up. */
  record Alarm(String group, long view, BitSet lost) implements TreeFrame {
    @Override
    public void write(Writer out) {
      out.id(view).bits(lost);
    }

    @Override
    public Urgency urgency() {
      return Urgency.URGENT;
    }

    static Alarm read(String group, Reader in) {
      return new Alarm(group, in.id(), in.bits(Roster.MAX_MEMBERS));
    }
  }
}
