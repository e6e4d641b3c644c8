# B474: a leave that was on disk was undone

**Found by** the `core` tester, a model.

**How it showed.** A device with an emptied disk resigned out of range, and restarted. It was named as missing for good.

**Cause.** The wish to leave was only in memory, so after the restart its older join with a higher number won.

**Fix.** The disk says that a leave is owed until a member has noted it, and until then the device outbids any join (G8). Keeping the wish for ever would let every old disk undo a later join.

**Test.** `OutlastingTest.aLeaveFromAnEmptiedDiskOutlastsARestart`.
