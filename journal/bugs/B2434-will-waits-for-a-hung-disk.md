# B2434: no will fires while the disk hangs

**Found by** the model testers of the core and of the clients and connectors.

**Cause.** Only the store's thread could say whether a will stands, and sign it.

**Fix.** `ReadyWills` holds both in memory from the claim on, and follows each record that is stored or delivered. Once the disk is overdue, the driving thread fires from there. The disk later saves the will under the same stamp, or a later one if a put of this node was waiting before it. The bridge waits only 30 s for a dead client's publications to be saved.

**Cost.** A claim with a keyed will reads that key once. While the disk hangs the node learns of no later claim by the exchange, as in a split.

**Test.** `HungDiskTest.aWillGoesOutAllTheSameAndOnlyOnce` and the two after it, and `RefusalOrderTest.aWillWaitsForAFullLinkButNotForADiskThatHangs`.
