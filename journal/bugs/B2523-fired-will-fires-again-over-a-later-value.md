# B2523: a will that fired on a hung disk fired again over a later value

**Found by** a model tester of the bridge's fixes.

**How it showed.** A retained will went out while its node's disk hung, and an operator elsewhere replaced it. After that node was killed and started, the will was the value again everywhere, marked as presumed.

**Cause.** `ReadyWills.fire` (B2434) can save nothing, so the note on disk showed no firing, and `Claims.fire` stamped the inherited will just after the newest value.

**Fix.** The first firing had been thought to be on no disk of that node. But only a device deletes its own value (X12), so the members keep it beneath its successor, and an inherited will waits until they have given all. `Claims.presumeEnded` looks for it there, and takes its time.

**Cost.** If a client has itself put its will's very content under that claim, that counts as the firing after a restart.

**Test.** `ClaimsTest.aWillThatFiredUnsavedIsNotSentAgainOverItsSuccessor`.
