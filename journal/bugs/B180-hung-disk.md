# B180: at a node whose disk hangs, only the first of several revocations was handed over

**How it showed.** With the state directory frozen, `ca revoke ca ben cho --socket` waited for ever in silence. Ben was shut out, and Cho read on.

**Cause.** The command waits for each answer, which waits for the disk, and meanwhile the node reads no further request of that client.

**Fix.** After a second the command says what it is waiting for, and hands over each of the rest, up to 128, on a connection of its own. It then waits on. It costs nothing while the disk answers.

**Test.** `AnnounceIT.norDoesADiskThatHangs`. In the first case both devices are now shut out.

**Found by** a tester.
