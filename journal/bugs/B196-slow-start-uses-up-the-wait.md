# B196: a slow start uses up the wait for the given peers

**How it showed.** A node whose disk stalled for 3 s as it started, or that had 20,000 revocations to verify, shared a key with a revoked device, although a given peer knew and was 300 ms away.

**Cause.** The wait of [B140](B140-forgotten-revocation.md) was reckoned from before the state was loaded, so it was over when the first dial left.

**Fix.** Time in which the node did not run is not counted, but for a quarter of a second of each pause (R6). *Cost:* such a node joins later by as much, and one that is paused dials its given peers once more.

**Test.** `ForgottenRevocationTest.timeInWhichItDidNotRunIsNoPartOfTheWait`. On real processes with the stalled disk the revoked device now read nothing.

**Found by** a tester.
