# B990: a visitor's first join gets a `rejoin` gap

**Found by** the `record` tester's judge, in every recorded run. That tester is a model.

**How it showed.** A new program joined as `passing`, without a position, and was told that it had been away.

**Cause.** Since B482 any such join got the gap, once any client without a position had been cut off, or the node had restarted.

**Fix.** A passing client can be coming back only if one like it was cut off. The register notes that for later runs, in one byte after the membership's end. A finished visit no longer counts as an earlier membership.
*Cost:* a backup from before that visit knows nothing of it, like an emptied disk. A visitor that gives its position is told in any case.

**Test.** `GapsTest.untilARestartAVisitorIsNotTakenForAMemberThatWasCutOff`. Since B1491, any join without a position gets the gap after a restart.

A tester of this fix, a model, found that a device which had taken its own revocation, and was issued again, then gave no gap: only its registration had shown the join. That is now noted apart (`EarlierJoinTest`).
