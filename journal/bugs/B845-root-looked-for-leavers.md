# B845: a root looked for members that its answers named as leavers

**Found by** a model that traced a random network.

**How it showed.** Twelve members left at once at 600 ms, and their leaves ended unconfirmed.

**Cause.** A member that has been called tells of a leave only in its answer. The root took those leavers for members that had moved from under its call, and probed and invited them, 1.2 s each (V5).

**Fix.** They count as accounted for.

**Test.** `ManyLeavesTest.theRootDoesNotLookForALeaverThatAnAnswerNames`.
