# B130: any device could choose a node's address, by changing its word

**How it showed.** A device that was not granted the group named two false addresses to each of two nodes, and left. They gave out the second, and their group never formed. The fix of B57 had caused this.

**Cause.** A peer that changed its word went before all others, with no sign that the node had moved.

**Fix.** The first to speak keeps its place. Another's changed word counts only if the machine has given up the address, or while the first does not answer a probe (D8).
The cost: a move that the first does not see is believed up to 3 s later, and takes a probe or two. A node behind a NAT can still be misled while its first peer is out of reach, and only for so long.

**Test.** `FalseMoveTest`. On real processes the group formed in 0.4 s, and the case of B115 still held.

**Found by** a tester.
