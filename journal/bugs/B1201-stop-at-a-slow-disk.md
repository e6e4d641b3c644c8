# B1201: a stop leaves a request at a slow disk unanswered

**Found by** a tester of the record of clients' requests, a model.

**How it showed.** A node was told to stop while a kept send or a put was in a sync of 6 s. It closed the socket with no outcome, although the message was saved and spread after the restart.

**Cause,** from reading. A stop refuses all that waits in the store's queue, except what the disk has already, and nothing answers that afterwards.

**What failed.** Giving those up once the node had left its groups passed a simulated test, but real processes still gave no outcome. That was not traced, and the change was not kept.

**Fix.** A stop is over only when every request has been answered; see [endings](../endings.md).

**Test.** `HungDiskTest.aStopIsOverInTimeAndOnlyOnceEachRequestHasItsOneAnswer`.
