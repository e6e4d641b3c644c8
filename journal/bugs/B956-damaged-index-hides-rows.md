# B956: a damaged index hid messages and values

**How it showed.** One zeroed sector made a follower pass five messages, with no gap or warning. About one random hit in seven outside the sealed bytes did such a thing.

**Cause.** Rows are sealed, but every reader goes through an index, and SQLite takes a bad entry for the end of its range.

**Fix.** Each run has SQLite compare the indexes with their tables before anything is read, and makes them again if they differ. If some row does not open, the index may be the sound one, so the node only warns. The check took 2.6 s for a million messages in 442 MiB, from the page cache, and longer from a slow disk.

Damage that comes during a run is found only at the next start. A flipped bit in one of a row's unsealed columns is reported, but goes into the new index.

**Test.** `IndexDamageTest`.

**Found by.** A tester of the operator's tools, a model.
