package harrow.protocol.session;

import harrow.protocol.api.Address;
import java.util.LinkedHashMap;

/** Decides who is told that its packet names no session (S17). No one machine gets every notice. */
final class Notices {
  /** Overflow forgets the machine heard from longest ago. */
  private static final int MAX_MACHINES = 64;

  /** With their headers, these take a sixteenth of the thinnest uplink at most. */
  private final TokenBucket all = new TokenBucket(64, 16);

  /** For a node that knows nobody: as many as the cookies that anyone can draw (S10). */
  private final TokenBucket whileAlone = new TokenBucket(Gate.BURST, Gate.COOKIES_PER_SECOND);

  private final TokenBucket movers = new TokenBucket(64, 16);

  private final LinkedHashMap<Long, TokenBucket> byMachine = new LinkedHashMap<>();

  /** For peers that have shown a session's keys, which no stranger can use up. */
  boolean takeForMover(long nowUs) {
    return movers.take(nowUs);
  }

  /** A node that is alone knows no peer, so only a notice leads one to dial it. */
  boolean take(long nowUs, Address to, boolean alone) {
    long machine = to.machine();
    TokenBucket share = byMachine.computeIfAbsent(machine, _ -> new TokenBucket(48, 12));
    byMachine.putLast(machine, share);
    if (byMachine.size() > MAX_MACHINES) {
      byMachine.pollFirstEntry();
    }
    return share.take(nowUs) && (alone ? whileAlone : all).take(nowUs);
  }
}
