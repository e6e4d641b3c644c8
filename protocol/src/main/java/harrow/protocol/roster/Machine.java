package harrow.protocol.roster;

import harrow.protocol.station.Load;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * What a member says of the machine that it runs on (T1). A false word only changes the shape of
 * that group's tree.
 *
 * @param grade from 0 for the most that it can do for others. Each is a fifth less than the last.
 * @param tag equal for members that share processors, and rarely for others; 0 if it is unknown
 */
public record Machine(int grade, int tag) {
  static final int GRADE_BITS = 4;

  private static final int TAG_BITS = 12;
  private static final int GRADES = 1 << GRADE_BITS;
  private static final int GRADES_PER_DOUBLING = 3;

  /** One middling core, which the member may have to itself. */
  public static final Machine ORDINARY = new Machine(5, 0);

  /** A node has one busy thread, so a second core helps only by keeping other work off it. */
  private static final int USEFUL_CORES = 2;

  /**
   * What a node counts for if it is not the first on its machine. Forwarding thus falls to one node
   * of each machine, and to the same one in all groups, which then share its packets.
   */
  private static final double LATER_SHARE = 0.25;

  public static Machine of(Load load) {
    double cores = Math.max(1, Math.min(load.capacity(), USEFUL_CORES * load.speed())) / 100.0;
    cores *= load.isFirstOnMachine() ? 1 : LATER_SHARE;
    long steps = Math.round(GRADES_PER_DOUBLING * StrictMath.log(cores) / StrictMath.log(2));
    int tags = (1 << TAG_BITS) - 1;
    return new Machine(
        Math.clamp(ORDINARY.grade - steps, 0, GRADES - 1),
        load.machineId() == 0 ? 0 : 1 + Math.floorMod(load.machineId(), tags));
  }

  void write(Writer out) {
    out.fixed(grade << TAG_BITS | tag, 2);
  }

  static Machine read(Reader in) {
    int packed = (int) in.fixed(2);
    return new Machine(packed >> TAG_BITS, packed & ((1 << TAG_BITS) - 1));
  }
}
