# B821: a name that only another copy has revoked is issued void (no fix exists)

**Found by** a tester of the fixes, a model.

**How it shows.** After `revoke` at a copy, `issue` at the original succeeds, and that device never joins.

**Cause.** A revoked name is never used again ([One key for a name](../one-key-for-a-name.md)), and a copy refuses the names that it has revoked itself. Its files are the same whether or not another copy has.

**What the device is told.** Its peers refuse it, and `harrow status` and `netcheck` say that it is revoked and needs a new name.

**Tried, and undone.** Every reissue took its generation from the clock. A backup with a slow clock then revoked too little ([B521](B521-rollback-revokes-too-little.md)).

**Second reading.** The two cases are a copy whose original has revoked the name, and one whose original has not. Their files are equal, so no offline command can refuse only the first.
The credential could be made valid in both, if revocations named keys. But a copy could then not revoke a key that it never saw (B521), and issuing again would let a thief back in. Void is the safe answer, and the device is told.

**Test.** `ReissueTest.aDeviceWhoseNameAnotherCopyHasRevokedIsToldSo`, and `RestoredDeputyTest.whatACopySignsForANameThatAnotherHasRevokedIsVoid`.
