# B117: a stranger uses up a node's handshakes, or its notices

**How it showed.** A stranger that shares a NAT with a dialler kept it from a session for 10 s. One with a hundred addresses delayed the heal of a member that had moved, as in [B136](B136-notices-used-up.md).

**Cause.** Before a handshake a node knows a peer only by its address, so that is what its budgets go by (S10, S17).

**Fix.** None yet, and none was tried. Diallers would have to prove something cheaply, such as knowledge of the authority's key.

**Test.** `FloodTest.aStrangerDoesNotUseUpTheShareOfItsNeighbours`, in which the stranger's packet always comes just first, and `LongAbsenceTest.norIfItHasManyAddresses`. Both are expected to fail.

**Found by** review.
