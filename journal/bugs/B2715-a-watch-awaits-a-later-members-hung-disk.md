# B2715: a watch waited for the hung disk of a member that came after it

**Found by** the store's hunt (52022, 52090 and 31001340), and traced by a model.

**How it showed.** After its own disk had failed and recovered, a node's watch never had `caught_up`. It was told that another member's disk was not answering, though that member had joined later.

**Cause.** The store took a watch's past from the view in which it set the barrier. That is a later one after a failed commit, behind another reader's barrier, or if the disk hung as the watch began.

**Fix.** The watch names the view in which it began, and only those members' disks hold it up. `ReadBarriers` says how far a barrier has passed, and whom it has passed over.
A first try noted in the store when each member came. It mended 52090 alone, since a store whose disk hangs hears of the watch late too.

**Its kin,** found by the model tester of clients: a member that left during the wait and came back counted as passed over, so a sound disk was blamed and `values` failed. A barrier now keeps the names that were hung when its echo came.

**Test.** `LateWatchTest`, `BarrierTest.aMemberThatLeavesAndReturnsDuringAReadersWaitIsNotTakenForAHungDisk`, and the first two seeds in `HuntTest`.
