# B2467: the status showed nothing held while a kept send waited

**Found by** the model tester of the core.

**How it showed.** A kept send waited for a third member, with five plain ones behind it, and `held_sends` was 0.

**Cause.** Only the protocol's outbox was counted.

**Fix.** `Held` adds what waits in `StoreQueue` and `Parked`, for the status and the metrics.

**Test.** `StoreQueueTest.theStatusCountsAHeldKeptSendAndThoseBehindIt`.
