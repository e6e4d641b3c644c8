# B963: a power cut after a restore lost later saves

**How it showed.** Power was cut seconds after a restore. The database and its keys came back empty, with all that had been confirmed since.

**Cause.** `tar` syncs nothing, and the node synced only its log.

**Fix.** Before a connection's first commit, the node syncs the file, its keys and their directories.

**Test.** `DiskIT.aRestoredStoreIsSyncedBeforeAnythingIsConfirmed`.

**Found by.** A tester of the operator's tools, a model.
