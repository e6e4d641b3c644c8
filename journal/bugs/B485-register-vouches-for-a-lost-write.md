# B485: `resigned` could come for a leave that was on no disk

**Found by** the `review` and `operator` testers, both models.

**How it showed.** The state directory was put back under a running node, and a later leave was gone after a restart. By reading, a failed sync could do the same.

**Cause.** The log went on appending to a file that had been replaced. And two threads synced one descriptor, of which only one hears of an error.

**Fix.** A write or a flush first checks the file's identity and length, and writes it anew if they differ. Syncs take turns. It costs nothing but a `stat` for each flush.

**Test.** `RecordLogTest.aFileThatACopyHasReplacedIsWrittenAgain` and `aFlushDoesNotVouchForWhatAnotherSyncHasLost`.
