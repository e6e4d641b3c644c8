# B734: a message that was signed again lost its place and its receipts

**How it showed.** An emptied store with a slow clock sent two messages alone. They were told in reverse, and the first had a new id.

**Cause.** Only the one that had lost to a tombstone was signed again.

**Fix.** All of them [move with the clock](../emptied-authors.md), under their ids. That is still open if the first neighbour is slow too, which `OpenStoreBugsTest` shows.

**Test.** `EmptiedAuthorTest.aMessageThatIsSignedAgainKeepsItsPlace` and `aMessageThatIsSignedAgainKeepsItsReceipts`.

**Found by.** A tester of the fixes, a model.
