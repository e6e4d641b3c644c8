# B109: a memory that was set aside was never read once an earlier one was deleted

**How it showed.** Twice a node's `memory` could not be read, and was set aside ([B95](B95-backup-and-restore.md)).
`memory.unread.1` was mended, read and deleted. `memory.unread.2` was then mended too, but its revocation never came back, and
nothing warned.

**Cause.** The node counted up from 1, and stopped at the first number that was missing.

**Fix.** It lists the directory. That costs nothing.

**Test.** `StateDirectoryTest.aMemoryThatWasSetAsideCountsThoughAnEarlierOneWasDeleted`. In the first case the node now holds both
revocations.

**Found by.** A tester.
