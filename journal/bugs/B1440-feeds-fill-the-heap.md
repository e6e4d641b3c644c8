# B1440: a node with many small files could never start again

**How it showed.** At about 92,000 files in 200 groups the node spent its time collecting garbage, and each later start ended with `OutOfMemoryError`.

**Cause.** Every feed was in memory, and they were bounded for each group but not for the node.

**Fix.** [Feeds are paged out](../paged-feeds.md).

**Test.** `PagedFeedsTest`.

**Found by.** A tester of real nodes under stress, a model.
