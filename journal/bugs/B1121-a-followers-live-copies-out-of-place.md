# B1121: a follower's live copies came out of their place

**Found by** a tester of the clients, a model.

**How it showed.** Under a mix of keyed and brief messages, `sub --resume` printed one ahead of hundreds of earlier ones after its node restarted, and stale ones after later ones when it had been paused.

**Cause.** A live copy that the disk no longer had was told when the node said so, wherever the follower stood in the log.

**Fix.** A copy is told only in its author's place: before any later one from the disk, and after every earlier one that is held. A gap casts doubt only on copies that have expired, and one that was replaced is dropped.

**Test.** `KeepingTest.soDoesOneThatTheDiskPassesOverWithoutAWord`, and the next two.
