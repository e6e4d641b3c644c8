# B142: at a node with a full disk, only the first of several revocations was handed over

**How it showed.** `ca revoke ca lost1 lost2 --socket` said that the disk could not save the first, and nothing of the second, whose device read on.

**Cause.** The first objection ended the loop over the files. So did a file that could not be read.

**Fix.** Every file is handed over, and the command fails at the end with each objection. It costs nothing.

**Test.** `AnnounceIT.aFileThatFailsDoesNotKeepTheOthersFromTheNode`.
In the first case both devices are now shut out.

**Found by.** A tester.
