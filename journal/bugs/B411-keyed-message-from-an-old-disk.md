# B411: a keyed message lost to the one that it was to replace

**How it showed.** An author with an old or empty disk kept a new position while alone. After the heal every node held only the old one.

**Cause.** Its time was below that of a message which its disk had lost.

**Fix.** When the author fetches that message, it signs the new one again with a later time, for the same recipients and the time left. It does so only if the new one was sent in this run. The copy has a new id, so a client may be told the text twice.

**Test.** `KeyedTest.oneFromAnEmptiedDiskWithASlowClockStillReplacesTheLast`.

**Found by.** The `store` and `operator` testers, both models.
