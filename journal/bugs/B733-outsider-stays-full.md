# B733: a disk's state was told wrongly

**How it showed.** An outsider called its disk full for good. A member called a full one sound between its refusals.

**Cause.** Recovery meant only that a member had compared itself with its neighbours.

**Fix.** An outsider recovers too, and either does so only with room for the largest message.

**Test.** `OutsiderTest.aDiskThatHasRoomAgainIsNoLongerCalledFull` and `StoreFleetTest.aDiskIsCalledFullUntilItHasRoom`.

**Found by.** Two testers of the fixes, models.
