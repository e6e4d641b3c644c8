package harrow.protocol.frame;

import harrow.protocol.api.Bottleneck.Cause;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Fan;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * Frames that a tree's neighbours exchange only when something is full or badly placed (T1, T13,
 * T14, T17, O18).
 */
public sealed interface LoadFrame extends Frame.ForGroup {
  static List<Kind> kinds() {
    return List.of(
        new Kind(1, Busy.class, in -> new Busy(in.text(), in.id(), readPlace(in), in.upTo(100))),
        new Kind(2, Placing.class, in -> Placing.read(in.text(), in)),
        new Kind(3, Behind.class, in -> new Behind(in.text(), in.id(), in.number())),
        new Kind(4, HeldBack.class, in -> HeldBack.read(in.text(), in)),
        new Kind(5, Full.class, in -> new Full(in.text())),
        // 6 was a nomination for some later view, on which this version must not act at once.
        new Kind(7, TakeRoot.class, in -> new TakeRoot(in.text())),
        new Kind(0, Central.class, in -> new Central(in.text(), in.upTo(Integer.MAX_VALUE))));
  }

  private static int readPlace(Reader in) {
    return in.upTo(Roster.MAX_MEMBERS - 1);
  }

  @Override
  default void write(Writer out) {}

  @Override
  default Urgency urgency() {
    return Urgency.ROUTINE;
  }

  /**
   * Up to a site's head: the machine of the forwarder at that place is so busy. From a hub's head
   * to the root: its site's forwarders are, in the mean.
   */
  record Busy(String group, long view, int place, int percent) implements LoadFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(place).number(percent);
    }
  }

  /**
   * To a child: the tree should be so wide. To a new parent: I was told otherwise than you assume.
   *
   * @param byHub whether the root's site is too full to feed more than one other
   * @param shares how busy the site's forwarders are; none if all are at ease, or it is far
   */
  record Placing(String group, long view, Fan fan, boolean byHub, List<Share> shares)
      implements LoadFrame {
    /** The machine of the member at that place is busy for this share of the time. */
    public record Share(int place, int percent) {}

    @Override
    public void write(Writer out) {
      out.id(view).number(Codec.codeOf(fan)).flag(byHub);
      out.list(shares, (share, w) -> w.number(share.place).number(share.percent));
    }

    static Placing read(String group, Reader in) {
      return new Placing(
          group,
          in.id(),
          in.oneOf(Fan.values()),
          in.flag(),
          in.list(Roster.MAX_MEMBERS, r -> new Share(readPlace(r), r.upTo(100))));
    }
  }

  /** To the child that is furthest behind: you have yet to acknowledge so many that I hold. */
  record Behind(String group, long view, long entries) implements LoadFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(entries);
    }
  }

  /**
   * Along every edge: the member at that place holds the group back.
   *
   * @param peer the place at the other end of a link, and otherwise the same place
   */
  record HeldBack(String group, long view, Cause cause, int place, int peer) implements LoadFrame {
    @Override
    public void write(Writer out) {
      out.id(view).number(Codec.codeOf(cause)).number(place).number(peer);
    }

    static HeldBack read(String group, Reader in) {
      return new HeldBack(group, in.id(), in.oneOf(Cause.values()), readPlace(in), readPlace(in));
    }
  }

  /** Down the tree: it holds more members than a view can list, so its newcomers must wait. */
  record Full(String group) implements LoadFrame {}

  /**
   * Up to a remote root: a site below is only so far from another. Back down: it should take over.
   */
  record Central(String group, int nearestMs) implements LoadFrame {
    @Override
    public void write(Writer out) {
      out.number(nearestMs);
    }
  }

  /** From a root to a head, and on through its site: my uplink is thin, so outrank me now. */
  record TakeRoot(String group) implements LoadFrame {}
}
