# B695: a leave that only a stale member noted is undone by a restart (open)

**How it showed.** Dan left with an emptied disk, beside cho, who had missed his last join. He restarted before the heal, and was named as missing again.

**Cause.** The first member's note ends the duty to outbid later joins.

**Why it is open.** If that duty lasted, every restored disk would undo a later join (B492), and messages would be lost. This error names one too many, and a second `harrow leave` mends it.

**Test.** `OutlastingTest.aLeaveFromAnEmptiedDiskOutlastsBeingNotedByAStaleMember`, which is expected to fail.

**Found by** a tester of the fixes, a model.
