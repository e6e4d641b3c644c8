# B2470: one member's slow disk held up the exchange between two sound ones

**Found by** the model tester of the core.

**How it showed.** The root's syncs took 1 s each. An order that lasted 20 s expired on its way between two other members, and a lasting one took 36 s. A disk that hung did less harm.

**Cause.** Each offer, ask and reply waits for its commit, and neighbours went around a disk only if it had failed or was silent.

**Fix.** After two commits of over 1.5 s, a node that others exchange through asks for a detour, as a failing one does, and goes on storing. No ask waits for one that is open with such a node. That alone gave 15 to 21 s, and still lost the order in one run of two, since the offer that names the hub itself waits for that disk. So the driving thread also names one in the first seconds of each view, by a flag in the piece for a disk that hangs. Saying that only once gave 0 to 19 s, so it is repeated, and the order now takes 4 to 6 s (four runs).

A first rule let the first by name of two slow neighbours stand aside. Detours make new neighbours, so one chain of six slow disks took turns for ever. Now a node that meets an unsound neighbour stays in the tree's exchange for the rest of the view. So slow disks that are neighbours may be no quicker than before.

**"Not answering".** With three syncs to a commit, a job behind one of the store's own commits waited over 5 s, and the disk was called hung. Each finished commit now counts as an answer (`HungDiskTest.aDiskThatGetsThroughCommitsIsOnlySlow`).

**Test.** `ExchangeTest.neighboursExchangeAroundASlowDisk`, `andDoSoBeforeItsFirstOffer`, `aFleetOfSlowDisksCatchesUpAndFallsSilent` and `CommitTimesTest`.
`SlowSyncTest` shows that such a disk is not blamed.
