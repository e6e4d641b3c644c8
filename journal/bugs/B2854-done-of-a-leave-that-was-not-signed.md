# B2854: `assign` said "done" of a leave that the device could not sign

**Found by** a model tester of the operator's tools.

**How it showed.** A device's whole disk was restored from before it was granted a group and joined it. `assign --leave` was done, and the members went on missing it.

**Cause.** The device took "my own register does not list me" for success.

**Options.** To refuse whenever it has no credential would fail every leave that is given to a whole site, some of whose devices were never granted the group.

**Fix.** Its lost run's word that it has joined is still on the board, and then it refuses. Where the board shows nothing, as if its settings had made it join, it cannot tell, and its answer says that it has no credential.

**The first form hung the node,** as a model tester of the fix found. The agent asked its node to resign, and then refused. The answer woke it, and it asked again within the same cycle, for ever. The first tester's script took "waiting" for a refusal, and the simulated nodes put 100 µs between turns.
A visit is now woken only by what it reads, which also covers the older refusal of that shape. A join that the device has since undone no longer counts.

**Test.** `NarrowedGrantTest.aLeaveThatItCannotSignIsNotDone`.
