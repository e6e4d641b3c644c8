# B2204: `caught_up` comes at once after a heal

**Found by** the model tester of clients.

**How it showed.** After a heal over 256 kbit/s, `harrow values` exited with 0 on up to 300 replaced values for 12 s.

**Cause.** `caught_up` spoke only of the membership's first view.

**Fix.** Each watch waits for a barrier of its own (`ReadBarriers`), so a watch that begins just after any change of view takes an echo longer. A watch that had caught up before the heal is told the new values as they come.

**Test.** `BarrierTest.aReaderThatComesAfterAHealWaitsForTheOtherSide`, and the hunt's `FALSE_CAUGHT_UP`.
