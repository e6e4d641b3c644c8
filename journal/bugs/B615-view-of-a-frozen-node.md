# B615: `$harrow/views` stayed whole while the node was frozen

**Found by** the tester of clients and connectors, a model.

**How it showed.** Forty seconds after the others had put the node out, a new client was told of both members, and a dashboard had heard of no gap.

**Cause.** The bridge never checked that its node answers.

**Fix.** `NodePulse` asks every 5 s. After 5 s of silence the views are withdrawn, with a gap.

**Test.** `MissedTest.aFrozenNodeHasNoView`.
