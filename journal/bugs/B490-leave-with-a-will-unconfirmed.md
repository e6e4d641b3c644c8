# B490: a leave with a will was never confirmed

**Found by** the `record` tester, a model.

**How it showed.** In a calm group, a node's only client got `confirmed: false` if it had a will.

**Cause.** The node stays in the group to send the will, so the client was answered at once, like one of several.

**Fix.** Its answer waits for the node's own leave, which follows the will, for up to 5 s. Such a leave takes about two round trips more.

**Test.** `FailingDiskTest.aLeaveWithAWillIsConfirmedOnceThatHasGoneOut`.
