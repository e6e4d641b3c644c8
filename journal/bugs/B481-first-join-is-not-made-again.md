# B481: a join that had no view yet was not made again

**Found by** the `library` tester, a model.

**How it showed.** The node died before the first view. The listener's `Left` promised a rejoin, and none came.

**Cause.** The library noted a group as wanted only at its first view.

**Fix.** It also does when the node goes away during the join.

**Test.** `ClientTest.aJoinThatHadNoViewYetIsMadeAgain`.
