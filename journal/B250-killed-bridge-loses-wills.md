# B250: a killed bridge loses its wills

**How it showed.** By reading: if a bridge is killed, no will of its clients goes out, so one that does not come back stays retained as `online`.

**Cause.** A will is kept only in the memory of its client's bridge.

**Fix.** None; it is open, and nothing was tried. The other bridges would have to hold the wills, and to tell a dead bridge from one beyond a split, whose clients are still connected.

**Test.** `ReconciliationTest.theWillsOfAKilledBridgeGoOut`, expected to fail.

**Found by** review.
