# B69: after a sleep an idle link was taken for congested

**How it showed.** After a laptop with a far peer slept for 30 s, sends waited up to 24 s on an unlimited network, and some were refused.

**Cause.** The queue is reckoned as one-way delay above its least, which assumes that the two clocks differ by a constant. A sleep changes the difference by its whole length, and drift does so slowly.

**Fix.** The queue is at most what the round trip has grown by (L2). It costs nothing.

**Test.** `SleepTest.aSleepIsNotTakenForAQueue`. On real processes all 800 sends were `stable`, and none waited 0.1 s.

**Found by** review.
