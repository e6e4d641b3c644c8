# B955: a rejoin's backlog came before `left`

**How it showed.** A consumer wrote `leave` and `join` together, and was told the new join's messages in the old membership.

**Cause.** The new inbox was read as soon as the join was.

**Fix.** It waits for its membership, as a watch does.

**Test.** `ConsumersTest.aJoinThatFollowsALeaveAtOnceIsToldItsBacklogAfterTheLeave`.

**Found by.** A tester of the record, a model.
