# B2523: a will that fired on a hung disk fires again over a later value (open)

**Found by** a model tester of the bridge's fixes. A retained will went out while its node's disk hung, and an operator elsewhere replaced it. After that node was killed and started, the will was the value again everywhere, marked as presumed.

**Cause.** `ReadyWills.fire` (B2434) can save nothing, so the note on disk shows no firing, and `Claims.fire` stamps the inherited will just after the newest value.

**Why it is open.** The first firing's stamp is on no disk of that node, and the value that replaced it does not name the claim. Giving every inherited will an early stamp would let it lose to values that were put while its client lived.

**Test.** `ClaimsTest.aWillThatFiredUnsavedIsNotSentAgainOverItsSuccessor`, expected to fail.
