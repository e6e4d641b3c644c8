# B2601: a message came by the exchange, and then live

**Found by** the store's hunt (`--small` 74020066), and traced by a model.

**How it showed.** A consumer that was behind in its view was told a kept message twice.

**Cause.** A holder keeps back what the asker has yet to deliver, but only what it remembers having delivered. The small bound was not needed for that: all groups share one bound, and a holder whose disk had missed the live copy never remembered it.

**Fix.** `RecentlyLive` knows up to which place its memory has holes. If the asker is behind that, the reply says so, and `Pull` takes the rest once its node has delivered that place, or the view has ended. The ask stays open meanwhile, so barriers wait for it.

| option | why not |
| --- | --- |
| Drop the live copy | Every client is owed every message of its view. |
| Keep back all that may be of this view | Nothing would make the asker ask again, and its barrier would pass. |
| Hold the clients' pages | The doubt would have to be passed on to every further neighbour. |

**Cost.** Only beside such a holder: a reply takes as long as its asker is behind, and may hold messages that then come live.

**Test.** `KeptExchangeTest.norThroughAMemberWhoseDiskHadMissedItsLiveCopy`, and the one after it. `HoldersTest.theDeliveriesThatANodeRemembersHaveOneBoundForAllItsGroups` had taken the early copy as its proof of forgetting, and now also asks that it waits.
