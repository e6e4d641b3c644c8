# B438: a kept send moved the clock of values

**How it showed.** A kept send in a split, after the wall clock was set forward, let that side's earlier values win.

**Cause.** A message's time is never behind its author's wall clock, and the group's clock followed it.

**Fix.** Kept messages have a clock of their own, which follows that of values, and not the reverse.

**Test.** `KeyedTest.aKeptSendInASplitDoesNotMoveTheGroupsClock`.

**Found by.** A tester of the fixes, a model.
