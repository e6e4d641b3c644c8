# B482: a client that reconnected without a position got no gap

**Found by** a model that reviewed the defaults.

**How it showed.** A program on the socket lost its connection, joined again without `after_view`, and was told nothing of what it had missed.

**Cause.** Such a join was taken for a new program's.

**Fix.** It gets a `rejoin` gap if a client like it has been cut off from the group, or the device was in the group before the node started. A new program can say `first`, as the library does. One that does not may get a gap for what was said before it came.

**Test.** `GapsTest.aClientThatGivesNoPositionIsWarnedIfOneLikeItWasCutOff`.
