# B2464: the check at a start left a large store deaf

**Found by** the model tester of stress.

**How it showed.** With a million kept sends under tokens, the store answered nothing for 22 to 37 s after each start.

**Cause.** SQLite's `integrity_check` looks every row up in each of its indexes. Tokens are hashes, so nearly each lookup misses the 4 MiB cache.

**Fix.** `quick_check` covers the pages. `IndexCheck` then reads each table and each index once, in its own order, and compares a checksum that ignores order.
A file of 605 MiB, filled by SQL with a million messages and two million notes, first answered after 10.2 s, and now after 3.7 to 4.2 s (two runs each, in turn, on three busy cores). The tester's own store was not rebuilt.
It still reads the whole file, so a slow card takes longer. A check beside the store's work would need a second connection, which the exclusive lock forbids.

A check that takes over 6 s is treated like a hang, since the others should go around the node meanwhile. The reason that clients are given now says that it is the check.

**Test.** `HungDiskTest.aLongCheckAtAStartIsCalledThat`. None times it. `LargeStoreStartTest` asks that the first answer not wait for the whole file to be read, and is expected to fail. `IndexDamageTest` shows that the quicker check finds the damage.
