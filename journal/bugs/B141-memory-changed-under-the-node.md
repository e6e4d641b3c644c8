# B141: revocations were lost when `memory` changed under a running node

**How it showed.** A state directory was restored with the wrong owner, and mended while the node ran. The node at once replaced the file that
it had never read, and after a restart a revoked device read on. And with `memory` deleted, `ca announce` was answered `revoked` though nothing
was on the disk.

**Cause.** The node assumed that the file was what it had last read or written, and took one that it could not look at for absent.

**Fix.** It remembers which file that was, by inode, time and size. Any other is set aside before a save, and counts at the next start. If the
file is not that one, a `revoke` or the stop writes it again. It costs a `stat` or two for each save.

**Test.** `StateDirectoryTest.aMemoryThatWasOutOfReachAtTheStartIsNotReplacedOnceItIsInReach`, and the test after it.
In the first cases the revocation now outlasts the restart.

**Found by.** A tester.
