# B128: a node that waited for a client kept the next from starting

**How it showed.** One `sub` was suspended with 500 kB queued, and its node got SIGTERM. For 40 s `status` said that no node was
running, and a new one failed with "the state directory is in use".

**Cause.** The fix of [B5](B5-stop-drops-queued.md) kept the ports and the directory's lock while it only served its last clients.

**Fix.** Once it has left its groups, a node that must wait logs that, closes its ports, saves its memory and unlocks the
directory, which it never writes again. It refuses a revocation from then on. If the disk refuses that save, it keeps the lock.
The wait itself is [B111](B111-slow-stop.md).

**Test.** `LifecycleIT.aNodeThatWaitsForAClientMakesWayForTheNext` and
`StateDirectoryTest.aDirectoryThatWasReleasedIsNotWrittenAgain`. In the first case a new node now starts while the old one waits.

**Found by.** A tester.
