package harrow.protocol.register;

import harrow.protocol.roster.Member;

/**
 * Chooses a device's serial numbers (G4). They run in blocks. Joins that differ only in their
 * address share a block, and a leave ends it, so two joins show whether a leave lies between them.
 */
final class Serials {
  private static final int BLOCK = 2048;

  /** After some 32,000 blocks the numbers go on one by one, so that they are not used up. */
  private static final int LAST_IN_BLOCKS = Member.MAX_SERIAL / 2;

  private Serials() {}

  static int leaveAfter(int last) {
    return last > LAST_IN_BLOCKS ? (last | 1) + 1 : (last / BLOCK + 1) * BLOCK;
  }

  static int joinAfter(int last) {
    if (Registration.isJoin(last)) {
      return last + 2;
    }
    return (last % BLOCK == 0 || last > LAST_IN_BLOCKS ? last : leaveAfter(last)) + 1;
  }

  static boolean showNoLeave(int join, int later) {
    return join == later || (join / BLOCK == later / BLOCK && later <= LAST_IN_BLOCKS);
  }
}
