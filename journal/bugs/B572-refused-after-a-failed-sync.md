# B572: a put or kept send that was `refused` was delivered

**Found by** the `store` and `review` testers, both models.

**How it showed.** Syncs failed for two seconds. A put and a kept send were `refused`, and both then reached the peer.

**Cause.** SQLite writes its commit record before it syncs, and finds it at the next opening. Every failed commit was taken for undone.

**Fix.** A failed commit is in doubt unless its write was refused, and its requests end `unknown` with a `reason`. The neighbours are offered whatever was kept.

**Test.** `FailingDiskTest.whatAFailedSyncMayHaveSavedIsNotCalledRefused`, and `DiskIT.aPutWhoseSyncFailsIsNotCalledRefused` with a real failing sync.
