# B433: a replacement from an emptied disk was undone

**How it showed.** A keyed replacement that was sent alone from an emptied disk was undone if it expired before the heal, or if its node first restarted with a slow clock.

**Cause.** The disk knew nothing of what it replaced, and dated the replacement too low.

**Fix.** An author notes its expired keyed messages, and signs the tombstone when it fetches an older one. What it has sent alone [moves with its clock](../emptied-authors.md).

If a live copy is on its way at the heal, nothing can move. But whatever this run has sent is later than all that it fetches, whatever the times say. So the tombstone is dated just after the fetched message, and any later one that this buries is signed again.

**Test.** `EmptiedAuthorTest`.

**Found by.** A tester of the fixes, a model.
