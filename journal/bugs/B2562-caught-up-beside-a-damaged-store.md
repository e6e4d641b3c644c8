# B2562: beside a damaged store, a member was told that it had caught up while it lacked values

**Found by** a model tester of the fixes to the disk and revocations.

**How it showed.** A node stored six values while its neighbour was off, and one bit of one row was then turned over. The node knew that its store was damaged. The neighbour got two values, and its watcher was told `caught_up` with no `watch_failed`, against P90.

**Cause.** A failing node's echo said that it had given all that it held, even if its replies were short or it could offer nothing.

**Fix.** A store that is damaged, or cannot be read, puts itself among the hung in its echo. So every member's watchers wait and are told why, and kept messages pass it over. It still gives what it can read, and an error in one range no longer undoes the whole reply.

**Cost.** No watch in its view catches up until the file is moved away. Sound rows that SQLite cannot reach are not salvaged.

**Test.** `IndexDamageTest.itsNeighbourGetsTheSoundValuesOrDoesNotCatchUp` and `membersBeyondItAreToldTooUntilItIsMovedAway`.
