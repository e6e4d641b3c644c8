# B748: an author past twice its share overflows newcomers (open)

**How it showed.** An earlier build let an author put over 128 MiB. A newcomer takes no more of it, and says `watch_failed`.

**Cause.** Twice the share is all that keeps one hostile member from filling a store.

**Fix.** None. A newcomer sees the same signed records from either, so taking one means taking the other. Clearing the values, or putting them from another device, ends it.

**Test.** `OpenStoreBugsTest.aNewcomerTakesAllThatAnEarlierBuildLetAnAuthorPut`, which is expected to fail.

**Found by.** A model that read the documents against the promises.
