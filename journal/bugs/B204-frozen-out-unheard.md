# B204: a member that missed its install was not heard for 3 s

**How it showed.** After 34 nodes at 150 ms were scattered into three sides, one side's key came after 5.9 s in one run of 26.

**Cause.** A member moved after its answer, and told its new parent that it had no open view. The parent then installed the view, forgot that report, and took the member to be about to install by another branch. The member had no news, and so did not report again.

**Fix.** A member reports again whenever its parent's view changes.
*Cost:* one more report from a child that was not in the roll call.

**Test.** `DropoutTest.oneThatMovesAfterItsAnswerSaysAgainThatItIsFrozenOut`.

**Found by** review.
