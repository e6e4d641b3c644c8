# B2204: `caught_up` comes at once after a heal

**Found by** the model tester of clients.

**How it showed.** After a heal over 256 kbit/s, `harrow values` exited with 0 on up to 300 replaced values for 12 s.

**Cause.** `caught_up` spoke only of the membership's first view.

**Fix.** Each watch waits for a barrier of its own (`ReadBarriers`), so a watch that begins just after any change of view takes an echo longer. A watch that had caught up before the heal is told the new values as they come.

**The bridge** has one watch for its whole run, so it went on giving a new subscription the old value first. Now the first subscription after a `merge` gap has it ask the node again, and `Heal` holds that group's retained messages back until the answer, or for a minute. A second watch would have cost a whole snapshot, so `watch` has `again`.
The SUBACK and live messages do not wait, as at a start: holding those would hide alerts just after a heal.

**TAK** was at first left alone, since its clients follow the map and are corrected. But a new phone then shows a ford as open that has been closed. The server now asks its node again at each `merge` gap (`Heals`). A client that connects before the answer is given alerts, deletions, positions, chat and every new change at once, and the markers from before the heal after the answer, or after a minute. Its reader passes over those by their revisions, and goes back for them, so it needs no queue. The cost is a map that fills late just after a heal on a thin link.

**Test.** `BarrierTest.aReaderThatComesAfterAHealWaitsForTheOtherSide`, and the hunt's `FALSE_CAUGHT_UP`. For the bridge, `RetainedTest.norAfterAHealUntilItHasTheOtherSidesValues` with the two after it, and `StoreFleetTest.aWatchCatchesUpAgainAfterAHealWithoutASecondSnapshot`. For TAK, `HealTest`.
