# B424: a kept send on a hung disk had no outcome

**How it showed.** Its client waited for as long as the disk did.

**Cause.** Any outcome but `refused` had meant that it was saved.

**Fix.** It ends `unknown`, with a reason and no `saved`. If the disk does take it, the exchange carries it.

**Test.** `HungDiskTest`, and `StoreFleetTest.aKeptSendThatAHungDiskHasBegunIsAnsweredAndSpreadsLater`.

**Found by.** A model, reading what the documents admitted.
