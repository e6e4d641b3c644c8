# B77: a plain restart was counted as an attack

**How it showed.** A restarted node counted dozens of packets in `harrow_packets_forged_total`, which the documents called "junk or an attack".

**Cause.** Its peers went on sending in the old sessions. A packet for no session counted as forged. And every run gave out the same indexes, so some of those packets found a new session and failed its tag.

**Fix.** Packets for no session have a counter of their own, `packets_stray`, and each run masks its indexes with 16 bits of its id. It costs nothing.
What comes after a sleep of over twelve minutes still fails its tag, and operations.md says so.

**Test.** `RestartTest`. On real processes a seed's empty restart and a peer's new address left `packets_forged` at 0.

**Found by** review.
