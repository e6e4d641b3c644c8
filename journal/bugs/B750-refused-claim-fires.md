# B750: a refused claim fired its will

**How it showed.** A claim and its release with `fire` shared a transaction, which a full disk refused. The will was sent.

**Cause.** A will that the disk cannot take is sent all the same, and the claim had ended before its refusal came.

**Fix.** The refusal withdraws the firing.

**Test.** `StoreFleetTest.aRefusedClaimFiresNoWillEvenIfItsReleaseSharedItsTransaction`.

**Found by.** [The store's hunt](../store-hunt.md), seed 1690.
