# B734: a message that was signed again lost its place and its receipts

**How it showed.** An emptied store with a slow clock sent two messages alone. They were told in reverse, and the first had a new id. If the node had been restarted in between, the older of two keyed messages stood, and the newer was deleted.

**Cause.** Clocks decided which of two keyed messages was later, so the author had to sign again whatever a clock had misjudged. [Moving them with the clock](../emptied-authors.md) mended some cases.

**Fix.** [A keyed message names what it replaces](../kept-messages-say-what-is-known.md), and nothing is signed again.

**Test.** `EmptiedAuthorTest.aMessageKeepsItsIdIfItsAuthorFirstMeetsAnotherSlowClock` and `twoThatNobodyCanOrderBothStandUntilTheNext`.

**Found by.** A tester of the fixes, a model.
