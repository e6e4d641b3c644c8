package harrow.protocol.session;

import harrow.protocol.api.Address;
import java.util.LinkedHashMap;

/** Decides who is told that its packet names no session (S17). No one machine gets every notice. */
final class Notices {
  /** Overflow forgets the machine heard from longest ago. */
  private static final int MAX_MACHINES = 64;

  /** With their headers, these take a sixteenth of the thinnest uplink at most. */
  private final TokenBucket all = new TokenBucket(64, 16);

  /**
   * For a relay, or a node that knows nobody: as many as the cookies that anyone can draw (S10).
   */
  private final TokenBucket many = new TokenBucket(Gate.BURST, Gate.COOKIES_PER_SECOND);

  private final LinkedHashMap<Long, TokenBucket> byMachine = new LinkedHashMap<>();

  /** Only a notice leads a peer to dial a node that knows nobody, or a relay that has restarted. */
  boolean take(long nowUs, Address to, boolean generous) {
    long machine = to.machine();
    TokenBucket share = byMachine.computeIfAbsent(machine, _ -> new TokenBucket(48, 12));
    byMachine.putLast(machine, share);
    if (byMachine.size() > MAX_MACHINES) {
      byMachine.pollFirstEntry();
    }
    return share.take(nowUs) && (generous ? many : all).take(nowUs);
  }
}
