# B478: a client was never told of a second absent device

**Found by** the `core` tester, a model.

**How it showed.** A node started on a disk that knew cho but not dan. It later missed dan, who was sending, but no gap named him.

**Cause.** A client was briefed once, though the list was not complete.

**Fix.** `Warned` keeps, for as long as a client stays, whom it knows to be away. Any other missing device gets a gap: at once while the node catches up, and later after the 10 s in which a joiner would have arrived.

**Test.** `GapsTest.aDeviceThatTheNodeLearnsOfLaterIsNamedToo`.
