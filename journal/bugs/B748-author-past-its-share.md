# B748: an author past twice its share overflows newcomers

**How it showed.** An earlier build let an author put over 128 MiB. A newcomer takes no more of it, and says `watch_failed`.

**Cause.** Twice the share is all that keeps one hostile member from filling a store.

**Fix.** A newcomer sees the same signed records from either, so it takes both. What authors have beyond twice their share has a room of its own, and does not count for the group's bound. So a hostile member can use 384 MiB more of the disk, and still none of the others' room.

**What that costs.** The bound on the disk is looser than it was: a group's values can take 896 MiB where they took 512, and the test's greedy author gets 139 values in where it got 34. The others' room is the same as before, and all such authors share the one further room.
Giving that room only to records of earlier formats would not restore the old bound. An upgraded author may replace each of its old values, and a newcomer must then take what looks exactly like a greedy author's records.

**Test.** `DiskTest.aNewcomerTakesAllThatAnEarlierBuildLetAnAuthorPut`, `anAuthorThatIgnoresItsShareCannotFillAnothersStore` and the two that follow it.

**Found by.** A model that read the documents against the promises.
