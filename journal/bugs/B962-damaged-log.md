# B962: a damaged log undid saves without a word

**How it showed.** After a crash, one flipped bit in the write-ahead log cost five saved messages, and fired a released will.

**Cause.** SQLite takes the first bad frame for the end of the log.

**Fix.** [Nothing that was confirmed rests on the log](../damage-costs-one-record.md). An earlier fix only reported the loss, and still does so for a log that an earlier version left.

**Test.** `DiskTest.aDamagedLogCostsNoSave` and `DiskIT.aDamagedLogCostsNoSaveOnAFullDiskEither`.

**Found by.** A tester of the operator's tools, a model.
