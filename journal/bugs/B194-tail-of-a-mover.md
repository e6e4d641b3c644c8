# B194: a heal took over 10 s when the holder of a tail moved

**How it showed.** Three of 34 nodes at 570 ms were paused for 10 s. In about one run of ten, the group had no common key 10 s after they woke.

**Cause.** They woke from one old view, and one had more of it. That one installed at once, and moved to its ideal parent. Its former parent took the lost edge for a lost tail, and told only its own caller, who had no need of it. The members that did need it waited until the root gave up on them. This came with [B28](B28-thin-root.md)'s fix.

**Fix.** A branch is given up only when its link fails, or it leaves or declines, and its link is watched until then. Whoever waits for the tail is told, below as well as above (V7). No run of 40 is now late, where 4 were.
*Cost:* none known.

**Test.** `LostTailTest.aHolderThatHasOnlyMovedStillServes` and `soDoesAChildThatWaitsForIt`.

**Found by** review.
