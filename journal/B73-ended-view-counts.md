# B73: the lab takes a view that has ended for a key

**How it showed.** Three members that rekey for 39 s pass. In `hunt-848920` a heal of 11.1 s was reported as 0 ms.

**Cause.** `Side.exactTail` and `wrongViewAfter` never read when a member heard `rekeying`.

**Fix.** None yet. Count a view only if it has not ended by the deadline. The review tried that and did not keep it: the checker's tests passed, and a separate check found no hidden case in the regressions or in 2,500 hunted seeds.

**Test.** `LenienceTest.aRekeyThatNeverEndsBreaksTheDeadline`, expected to fail.

**Found by** review.
