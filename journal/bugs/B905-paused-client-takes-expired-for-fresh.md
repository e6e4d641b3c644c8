# B905: a paused client took an expired value or message for fresh

**Found by** the tester of clients and connectors, a model.

**How it showed.** A bridge was paused for 12 s, and then sent a retained message of 3 s with 3 s left.

**Cause.** `expires_ms` did not say from when it counted. And the bridge gave a late message at least a second.

**Fix.** Such events have `clock_ms`, and the library takes the wait off as it reads them, for all its users. The bridge drops a late message whose expiry has passed.

**Test.** `ScriptsIT.aPausedProgramIsNotToldThatAnExpiredValueOrMessageIsFresh`, `KeptTest.aLateMessageWhoseExpiryHasPassedIsNotSent`.
