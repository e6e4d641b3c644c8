# B962: a damaged log undid saves without a word (the loss is open)

**How it showed.** After a crash, one flipped bit in the write-ahead log cost five saved messages, and fired a released will.

**Cause.** SQLite takes the first bad frame for the end of the log.

**Fix.** The node counts the commits beyond it, and reports the loss if there are more than a crash can leave. The file then counts as set back, so its wills wait for a member (B740). The saves themselves cannot be had again, except from other members, since later pages build on the damaged one. Damage in the very last commit looks like a torn write.

At first the node asked SQLite how far the log was sound, by a checkpoint. That fails on a full or read-only disk, so watchers there were told the older values without a word until the disk had room. The node now checks the frames' sums itself.

**Test.** `DiskTest.aDamagedLogIsReportedAndATornOneIsNot` and `DiskIT.aDamagedLogIsReportedOnAFullDiskToo`. `DiskTest.aDamagedLogCostsOnlyTheSaveThatItTouches` is expected to fail.

**Found by.** A tester of the operator's tools, a model.
