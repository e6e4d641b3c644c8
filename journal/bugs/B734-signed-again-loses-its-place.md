# B734: a message that was signed again lost its place and its receipts

**How it showed.** An emptied store with a slow clock sent two messages alone. They were told in reverse, and the first had a new id.

**Cause.** Only the one that had lost to a tombstone was signed again.

**Fix.** All of them [move with the clock](../emptied-authors.md), under their ids. They leave the disk only once every clock of the first view has been heard.

That is still open if all of those are slow too, which `OpenStoreBugsTest` shows. The node must then hand its messages over, since it cannot know that it has ever sent others. Their times are signed, and a holder never takes a number of a feed twice. So the replacement can stand only under a new id. The other choice is to lose it.

**Test.** `EmptiedAuthorTest.aMessageThatIsSignedAgainKeepsItsPlace` and `aMessageThatIsSignedAgainKeepsItsReceipts`.

**Found by.** A tester of the fixes, a model.
