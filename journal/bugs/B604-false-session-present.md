# B604: Session Present was 1 for a session that had missed something

**Found by** the `mqtt` tester and the tester of clients and connectors, both models.

**How it showed.** A client looked in while the node was away, and was not told of what it missed afterwards. Another lost its first SUBSCRIBE to a restart of the node, was told that its session was present, and stayed deaf.

**Cause.** Each connection made the session whole again, whatever was still wrong.

**Fix.** It is whole only if the bridge is in all its groups, and no SUBSCRIBE was left unanswered.

**Test.** `MissedTest.aClientThatLooksInWhileTheNodeIsAwayIsToldAgainLater` and `aSessionThatNeverGotItsSubscriptionIsNotPresent`.
