# B665. A follower that was behind got an expired "go" after its "cancel"

- **Found by** a tester of the fixes, a model.
- **How it showed.** `sub --resume` printed a gap, "cancel", and then "go".
- **Cause.** After a gap the library asks the node which of its live copies are on the disk, and tells the others. The answer came behind the later messages.
- **Fix.** A stored message first releases the earlier copies of its author that are in doubt. The node is asked only once its first backlog has been told, so that a released copy does not overtake that either.
- **Test.** `KeepingTest.aLiveCopyThatHasExpiredOnTheDiskStillComesBeforeItsAuthorsNext`.
