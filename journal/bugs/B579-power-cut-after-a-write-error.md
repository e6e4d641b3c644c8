# B579: a power cut after a passing write error lost all that was saved since

**Found by** the tester of the operator's tools, a model.

**How it showed.** On ext4 over a loop device, writes failed for 2 s and the store recovered. Twenty messages and a value were then confirmed, and a cut of the power took them all.

**Cause.** Linux marks pages clean when it fails to write them. The next connection read the log from memory and appended to it, so the log on the disk had a hole, at which SQLite stops.

**Fix.** No connection writes on in an earlier one's log. It first has that copied into the file, and begins its own.

**Test.** `RestoreTest.noConnectionWritesOnInTheLogOfAnEarlierOne`. The tester's case with the loop device lost nothing when it was run again.
