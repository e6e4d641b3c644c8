# B846: bulk in one group made another group's key late

**Found by** a draw of `FlushBeforeBulkTest`, which failed about one in seven but for the four that are played.

**How it showed.** Ten groups with different roots shared 256 kbit/s, and had bulk waiting when a member crashed. Two had no key 5 s later.

**Cause.** The groups that had their new views first went on with their bulk. The others' flushes came from another node, so no link of theirs showed a claim.

**Fix.** A node numbers no bulk for a congested link while any of its views has not reached everybody, and the one before left something to flush (O14). 17 draws of 100 failed before, and 5 after.
*Cost:* bulk on a full link pauses for up to 5 s in 20. At first every new view renewed the pause, and a tester starved bulk with one visitor to a silent group (`FlushPauseTest`).

**Still open:** those five ([B193](../../docs/defects.md#a-key-comes-late)). Pausing from the roll call on gained nothing.

**Test.** `FlushBeforeBulkTest.andAfterBulkInEachThatOnceHadTheLinkToItself`, at draw 2.
