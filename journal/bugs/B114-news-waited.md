# B114: a bystander heard of a revocation 48 s late

**How it showed.** A hub that was in no group held 500 revocations. A member restarted with an empty disk, and fetched them again. The hub then learned of 13 more, and the member stayed in a view with a revoked device for 48 s. The fix of B40 had caused this.

**Cause.** After a repeated list, the hub put off every answer to that peer, even one that held only news.

**Fix.** The rest ends when the list changes (R5). The cost: a hostile bystander can draw one more list for each new revocation.

**Test.** `CostlyFramesTest.butNewsNeverWaitsForThat`. On real processes the new key came at once.

**Found by** a tester.
