# B821: a name that only another copy has revoked is issued void (open)

**Found by** a tester of the fixes, a model.

**How it shows.** After `revoke` at a copy, `issue` at the original succeeds, and that device never joins.

**Cause.** An authority issues by the clock only if its own ledger says that the name is revoked.

**Tried, and undone.** Every reissue took its generation from the clock. The marked test then passed, and so did the other tests of the authority.
But a name that was only issued again would lose its small generation, which any copy's revocation voids whatever its clock says. A backup with a slow clock would then leave that device in ([B521](B521-rollback-revokes-too-little.md)). A device that is refused says so, and a leak does not.

**Why it is open.** Two copies sign the same bytes whichever acts first, unless they read clocks. So without right clocks, a credential that one issues either outlasts the other's revocation in both orders, or in neither. Revoking at the same copy first avoids it.

**Test.** `RestoredDeputyTest.aReplacementOutlastsWhatAnotherCopyHasRevoked`, which is expected to fail.
