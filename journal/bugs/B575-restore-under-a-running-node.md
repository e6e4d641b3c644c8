# B575: what was confirmed after a restore under a running node was lost

**Found by** the `operator` tester, a model.

**How it showed.** The state directory was put back while the node ran. Later sends were `saved` and puts `stored`, and a restart found neither.

**Cause.** A commit checked only that the path existed, and wrote to the deleted file. Besides, only the groups in the failing transaction forgot what they knew of a removed file.

**Fix.** `DatabaseFiles` checks around each commit that the file and the log are the same, and have not been overwritten. `Replicas` then makes every group start again from the disk. It costs about twenty small system calls a commit.

**Test.** `RestoreTest.aRestoreUnderTheRunningNodeIsNoticedBeforeMoreIsConfirmed` and `aGroupThatWasIdleMeanwhileRefillsToo`.
