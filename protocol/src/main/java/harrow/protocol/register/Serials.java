package harrow.protocol.register;

import harrow.crypto.Hash;
import harrow.protocol.roster.Member;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * Chooses a device's serial numbers so that a join shows which leave it followed (G8). A leave has
 * a random tag in its low bits, and every join after it keeps those.
 */
final class Serials {
  private static final int STEP = 2048;

  /** It is beyond any tag. */
  static final int NO_TAG = STEP;

  /** After some 32,000 steps the numbers go on in twos, so that they are not used up. */
  private static final int LAST_TAGGED = Member.MAX_SERIAL / 2;

  private Serials() {}

  static int tagFor(long run, int lastSerial) {
    byte[] seed = new Writer(16).id(run).number(lastSerial).toBytes();
    return 2 * Math.floorMod(new Reader(Hash.of("harrow leave", seed)).id(), STEP / 2);
  }

  static int leaveAfter(int last, int tag) {
    return tag == NO_TAG || last > LAST_TAGGED ? (last | 1) + 1 : (last / STEP + 1) * STEP + tag;
  }

  static int joinAfter(int last) {
    return !Registration.isJoin(last) ? last + 1 : last + (isTagged(last) ? STEP : 2);
  }

  static boolean isJoinAfter(int tag, int serial) {
    return isTagged(serial) && serial % STEP == tag + 1;
  }

  /**
   * Whether two joins differ only as by a change of address. An earlier build's leave is missed.
   */
  static boolean showNoLeave(int join, int later) {
    return Math.max(join, later) < STEP
        || (later <= LAST_TAGGED && (later - join) % STEP == 0)
        || join == later;
  }

  private static boolean isTagged(int serial) {
    return serial >= STEP && serial <= LAST_TAGGED;
  }
}
