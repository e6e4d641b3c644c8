# B208: a state disk that hangs keeps the second copy of the revocations unwritten

**How it showed.** The disk under a node's state directory hung, and the node then learned of a revocation. It was killed, and restarted with its peer off. It had forgotten the revocation, though the second copy's disk was healthy, and the revoked device read its messages.

**Cause.** One thread wrote both copies. [B181](B181-revocations-lost-from-both-copies.md)'s fix put the second last, which only changed which disk could hold up both.

**Fix.** Each copy has a writer and a lock of its own. A client's `revoke` is still answered once both have been tried. *Cost:* a thread.

**Test.** `StateDirectoryTest.neitherCopyWaitsForTheOthersDisk`. On real processes with a frozen file system the node now remembers, and the device reads nothing.

**Found by** a tester.
