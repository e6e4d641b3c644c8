# B110: a revocation from a restored authority looked like success at a node that did not see the device

**How it showed.** As in [B83](B83-old-authority-misses-generation.md), but the stolen replacement was switched off, and the node
restarted. `ca revoke --socket` exited 0, and the thief later read on. `--generation` also took a mistyped name in silence.

**Cause.** The node could tell only from the links and views that it had at that moment.

**Fix.** It needs no memory of the device: the node holds the earlier revocation, which the ledger lacks. `status` has a new
field, `revoked_up_to`, and `revoke --socket` fails on that, with the generation to give. A statement that is no news to the node
is called so, also by `announce` and by a second try, where it cannot be told from a harmless repeat and the status is 0.
`--generation` warns of a name that the ledger has never seen. A status lists each revoked name twice. No frame changes.

**Test.** `AnnounceIT.aNodeThatNeverMetTheReplacementStillShowsThatTheAuthorityIsAnOldCopy` and
`CaTest.revokingAnUnknownNameByGenerationWarnsThatItMayBeMistyped`. In the first case the command now exits 1, and says what to
run.

**Found by.** A tester.
