# B407: `caught_up` came after 60 s, whatever had been fetched

**How it showed.** At 128 kbit/s, over 800 of 1,500 keys were stale when it came.

**Cause.** After 60 s a node gave up the echo, and went by its neighbours' first offers.

**Fix.** Only an echo that names every member counts, and it must come again after a disk failure. The timer had also broken deadlocks in rings, so a node now passes on a partial sum after 10 s. A member that withholds its part can now keep `caught_up` from coming.

**Test.** `ExchangeTest.aNeighbourThatOffersAndNeverRepliesDoesNotKeepOthersRecordsAway`, which used to demand the false `caught_up`.

**Found by.** The `store` tester, a model.
