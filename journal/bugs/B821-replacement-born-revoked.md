# B821: a name that only another copy has revoked is issued void (open)

**Found by** a tester of the fixes, a model.

**How it shows.** After `revoke` at a copy, `issue` at the original succeeds, and that device never joins.

**Cause.** An authority issues by the clock only if its own ledger says that the name is revoked.

**Why it is open.** No fix was built. It cannot tell this case from a device that is merely issued again, which must stay in its block to keep its store and what it is owed. Revoking at the same copy first avoids it.

**Test.** `RestoredDeputyTest.aReplacementOutlastsWhatAnotherCopyHasRevoked`, which is expected to fail.
