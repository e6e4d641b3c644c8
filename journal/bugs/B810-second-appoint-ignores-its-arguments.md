# B810: after a kill, `ca appoint` ignored its arguments, and `ca issue` left half a device

**Found by** reading, from a tester's leads, a model's.

**How it showed.** After a killed `appoint`, one with other names, other groups or a passphrase said "appointed", and handed out the first one's deputy. A killed `issue` could leave a key without its credential, pass or peers.

**Cause.** The second run only finished the draft. And `issue` wrote each key first.

**Fix.** `appoint` fails unless its names and groups are the record's, says what those are, and locks the draft if asked. `issue` writes the keys last, so each directory is whole or free. There is no cost.

**Test.** `CaTest.oneThatWasKilledAfterItsRecordIsFinishedByTheNextRun` and `anIssueThatIsKilledLeavesNoKeyWithoutItsOtherFiles`.
