# B230: a member took a way to a root that it knew to have left

**How it showed.** When the root left with others at 581 ms, the next view took up to 6.2 s.

**Cause.** The news of the leave reaches the sites one by one. The next root hung itself from a member that had yet to hear, and whose way still ended at the old root. The loop took several round trips to undo. Only the offers in hand at the leave were dropped.

**Fix.** A member takes no offer whose way leads through one that it knows to have left its view (T4). Of 60 seeds of a leave of seven at 570 ms, none broke a deadline, where 2 had. *Cost:* a leaver that joins again at once, and is the root, is followed only after the view that its leave needs.

**Test.** `ManyLeavesTest.nobodyTakesAWayToARootThatItKnowsToHaveLeft`.

**Found by** review.
