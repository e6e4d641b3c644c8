# B951: a paused node blamed its disk

**How it showed.** A node was paused while a put was at its disk. On waking it ended the put as `unknown`, and ended watches of receipts with an error.

**Cause.** The disk's five seconds were counted on a clock that had run through the pause.

**Fix.** They are counted on one that takes a pause for a second at most.

**Test.** `HungDiskTest.aNodeThatWasPausedDoesNotBlameItsDisk`.

**Found by.** The store's hunt, seed 1866.
