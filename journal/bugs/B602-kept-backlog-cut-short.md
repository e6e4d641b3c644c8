# B602: a stop of the bridge lost kept messages beyond 16 MiB

**Found by** the `mqtt` tester, a model.

**How it showed.** About 150 of 500 messages of 50 kB never reached a subscriber that keeps up otherwise.

**Cause.** The backlog was read at the speed of the disk, and the cursor moved past what the session had no room for.

**Fix.** A session without room notes the id, which is saved with it, and `Refill` reads the message when there is room. Each refill reads the group's whole log.
To hold the cursor back was rejected, since one absent client would then stop the messages of all.

**Test.** `AutosaveTest.keptMessagesBeyondItsRoomWaitOnTheNodesDisk`.
