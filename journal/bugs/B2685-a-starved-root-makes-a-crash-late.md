# B2685: a starved root took two views over one crash, and missed the deadline

**Found by** a model, in [the report of `storm-4000`](../../docs/reports/storm-4000.json).

**How it showed.** Two of its five late splits followed the crash of one node. At the deadline each group was between two views of the same size. That run's logs do not say why.
In a simulated test, a root that has its processor every 350 ms gives the same picture: the second view is complete after 5.1 to 8.6 s.

**Cause.** A starved root stood aside in any view that lost one member at most (T13). That costs a second view, and one member's loss has a split's deadline too.

**Fix.** It keeps its place in any view that only loses members. It stands aside at a heal or a join, or when one member is lost and another has come, as under [churn](../starved-head.md).
The cost is that after a crash with no return, the group stays at that root's pace, as it would have without the crash.

**Tests.** `StarvedHeadTest.soDoesTheCrashOfOneMemberUnderAStarvedRoot` and `aRootStandsAsideWhenThatOneMemberReturns`. They replace a test that asked for the second view.
