# B19: messages followed a `left`

**How it showed.** A client wrote `leave`, `join`, `leave`. It heard `left` unconfirmed, then messages of the old view, and then
`left` confirmed, which looked like the end of whatever it had joined since.

**Cause.** The second leave cancelled a join that was waiting, and was answered at once, ahead of the first.

**Fix.** That answer waits for the end of the membership that the client is still hearing, which is at most 5 s. At most 64 wait
in a group; beyond that the join is refused.

**Test.** `SwitchboardTest.leavesAreAnsweredInOrderAndNothingFollowsThem` and `onlySoManyLeavesWaitForTheirAnswers`. On real nodes
the first case now gives the messages, and then the two answers in order.

**Found by.** The promise check.
