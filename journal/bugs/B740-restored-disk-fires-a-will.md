# B740: a restored disk fired a discarded will

**Closed since.** A will from an earlier run now waits for a member whatever its file looks like, and the marks are gone. See [Every start may be a restore](../every-start-a-restore.md). The tests are `ClaimsTest.aSnapshotFiresNoWillThatWasDiscardedSince` and `UnheardWillTest.anEarlierRunsWillIsNotPutAloneButAtTheHeal`. The rest was written while it was open.

**How it showed.** It did so if it met nobody in 10 s, or the claim had ended over a day before. A backup that was written in place could also move a replaced message past its replacement, which was then deleted everywhere.

**Cause.** It could not tell a restore from a crash, and the group forgot the end of a claim. A message moved whenever a neighbour's clock was ahead.

**Fix.** A will is saved with its file's inode and time of birth. In any other file it waits for company, if others belong, and for a disk that works. The end of a claim lasts a year, for the first 4 MiB of a node's claims.

A backup that is written in place keeps the inode, but leaves alone the files that it does not have. So each end of a claim puts the database's time into the name of an empty file. A database that is found with an earlier time has been set back, since the name is written after the commit. That costs one new file and one deletion for such a transaction, and no sync. At first a store that was begun afresh left the old name, and its first crash passed for a restore.

An earlier run's message now moves only if a neighbour tells of others that the disk has lost, and has not heard of this one. Whoever holds its replacement has been offered its feed too.

**Still open.** A snapshot restores every byte, name and inode, and so does a mirror that is written in place and deletes other files, so the node starts just as after a crash at that moment, when it must fire. Only another member knows better. Waiting for one always would keep a crashed node's wills from its own clients for a whole split, which is the commoner case.

**Test.** In `ClaimsTest`, `aRestoredDiskAwaitsCompanyAndOneThatWasOnlyKilledDoesNot`, `soDoesABackupThatIsWrittenInPlaceHoweverOftenItIsStarted` and `anOldDiskDoesNotBringBackAWillThatWasDiscarded`. Its `soDoesASnapshot` is expected to fail. `EmptiedAuthorTest.aBackupThatIsWrittenInPlaceRevivesNoReplacedMessage`.

**Found by.** A model that read the documents against the promises. The `b2-store` tester, a model, found the message.
