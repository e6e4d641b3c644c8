# B2469: a clock that was set before a split made the earlier put win

**Found by** the model tester of the core.

**How it showed.** A wall clock was set an hour ahead, 30 s before a split. That side's put then beat a later one of the other side.

**Cause.** An idle store looked at the wall clock only when something woke it, which was the split. Even a store that was awake leapt after the exchange had had its turn, and so told nobody until it next woke.

**Fix.** The driving thread notices the jump in its next cycle and wakes the stores, which pass the leap on at once. A clock that is set in the seconds between a split and its verdict still leaps alone, since no node can know of the split by then. A new device with a fast clock that joins one side still carries that side ahead: it has never met the other.

**Test.** `StoreQueueTest.aWallClockThatIsSetReachesTheOthersThoughTheStoreIsIdle`.
