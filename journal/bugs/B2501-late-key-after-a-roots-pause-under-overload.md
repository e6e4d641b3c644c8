# B2501: after a root's pause under overload, one key takes up to 18 s

**This bug is open.** The model tester of the core found it.

**How it showed.** Four sites shared four overloaded groups over 5 Mbit/s, and their root was paused for about 4 s. After 4 of 11 resumes, one key took 13.8 to 18.1 s, where 10 s are promised. On the way, a view could put out members that were reachable.

**Cause,** as read from the code. The root wakes in its old view and invites the others (`Muster.seek`). They leave the interim sequencer, which numbers on as in [B2500](B2500-backlog-makes-a-key-late-when-a-head-goes.md).
The root was never in that view, so it passes a separate tail to each branch (`Flush.serve`), in deferred frames that get half of the link. The next call waits behind those, and `RollCall` gives up after 6 s.

**Test.** `BacklogBeforeKeyTest.allHaveOneKeyInTimeWhenTheirRootResumes` is expected to fail. The key takes about 14 s there, but under 1.5 s without the load, or if the last member is paused instead.
