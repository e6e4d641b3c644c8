# B2462: on a full disk a log looked whole

**Found by** the model tester of the core.

**How it showed.** `harrow log` printed 2 of 11 messages and exited with 0, while `status` showed the failure.

**Cause.** A follower asked for the store's failure at its last page, and a listing did not. The rollback had forgotten the new numbers, so there was no `pending` gap either.

**Fix.** `log_end` has a `failure`. The library fails the listing after its last message, so `harrow log` exits with 1, and the bridge does not take what is lacking for expired. `get` still gives a file that the node holds.

**Test.** `FailingDiskTest.aLogSaysThatItMayBeShortUntilTheDiskHasRecovered`.
