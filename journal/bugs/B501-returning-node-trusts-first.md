# B501: a node that comes back into range talks with a revoked device

**How it showed.** It heard its two knowing peers 0.5 s after the device. 8 of 12 returns leaked.

**Cause.** Nothing was waited for but at a start.

**Fix.** [R7](../asking-before-trusting.md), which holds for every merge.

**Test.** `AskBeforeTrustTest.nodesThatComeBackIntoRangeAskThoseThatTheyLost`.

**Found by** the `access` tester, a model.
