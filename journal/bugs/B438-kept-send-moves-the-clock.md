# B438: kept send moves the clock (open)

**Found by** a tester of the fixes, a model.

**How it shows.** A kept send in a split, after the wall clock was set forward, lets that side's earlier values win.

**Cause.** A kept send moves the group's clock to the wall clock.

**Test.** `aKeptSendInASplitDoesNotMoveTheGroupsClock`, expected to fail.
