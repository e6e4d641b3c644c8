# B2370: one feed's syncs froze every TAK client

**How it showed.** With the node away and 10 ms for a sync, 1,500 markers silenced the server for 19 to 30 s.

**Cause.** Each waiting event was synced twice, on the only thread.

**Fix.** Other threads sync, in batches with one sync of the directory, and each client has one batch at the disk at a time.

**Test.** `FeedTest.aClientWaitsForOneBatchOfAFeedsSyncsAndTheServersThreadForNone`.

**Found by** the model tester of TAK and the archive.
