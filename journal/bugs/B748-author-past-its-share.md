# B748: an author past twice its share overflows newcomers

**How it showed.** An earlier build let an author put over 128 MiB. A newcomer takes no more of it, and says `watch_failed`.

**Cause.** Twice the share is all that keeps one hostile member from filling a store.

**Fix.** A newcomer sees the same signed records from either, so it takes both. What authors have beyond twice their share has a room of its own, and does not count for the group's bound. So a hostile member can use 384 MiB more of the disk, and still none of the others' room.

**Test.** `DiskTest.aNewcomerTakesAllThatAnEarlierBuildLetAnAuthorPut` and `anAuthorThatIgnoresItsShareCannotFillAnothersStore`.

**Found by.** A model that read the documents against the promises.
