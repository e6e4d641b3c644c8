# B2501: after a root's pause under overload, one key takes up to 18 s

**Found by** the model tester of the core.

**How it showed.** Four sites shared four overloaded groups over 5 Mbit/s, and their root was paused for about 4 s. After 4 of 11 resumes, one key took 13.8 to 18.1 s, where 10 s are promised. On the way, a view could put out members that were reachable.

**Cause.** The root wakes in its old view and invites the others. They leave the interim sequencer, which numbered on as in [B2500](B2500-backlog-makes-a-key-late-when-a-head-goes.md): in a trace, 550 kB in one group.
The root was never in that view, so it had to pass that tail to each branch, and the next call waited behind it.

**Fix.** That of B2500, which leaves little to pass on.

**Test.** `BacklogBeforeKeyTest.allHaveOneKeyInTimeWhenTheirRootResumes`. On real nodes the slowest of six resumes took 4.5 s, against 1.4 s for the last member.
