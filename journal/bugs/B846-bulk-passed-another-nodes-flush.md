# B846: bulk in one group made another group's key late

**Found by** a draw of `FlushBeforeBulkTest`, which failed about one in seven but for the four that are played.

**How it showed.** Ten groups with different roots shared 256 kbit/s, and had bulk waiting when a member crashed. Two had no key 5 s later.

**Cause.** The groups that had their new views first went on with their bulk. The others' flushes came from another node, so no link of theirs showed a claim.

**Fix.** A node numbers no bulk for a congested link while any of its views has not reached everybody, and the one before left something to flush (O14). 17 draws of 100 failed before, and 5 after.
*Cost:* bulk on a full link pauses for up to 5 s in 20. At first every new view renewed the pause, and a tester starved bulk with one visitor to a silent group (`KeyPauseTest`).

**The other five** began at the sender. Each group told it the whole link's rate, so it sealed 10 kB in each of ten groups, which overflowed the queue that the roll calls had to cross.
Under a limit, bulk now begins with 2 KiB (O8). None of 60 draws fails, where 3 of 40 had. The slowest key of 16 draws took 4.0 s, against 6.3.
To keep bulk from going up during flushes gave only 5.1 s, and is not built. Pausing from the roll call on gained nothing.
*Cost:* a round trip more for bulk that begins on a path that is not ample.

**Test.** `FlushBeforeBulkTest.andAfterBulkInEachThatOnceHadTheLinkToItself`, at draw 2.
