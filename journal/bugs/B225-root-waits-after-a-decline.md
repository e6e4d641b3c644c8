# B225: a root waited for seconds before it called again

**How it showed.** Fifteen of 46 members left together at 581 ms, some of them heads. The next view took 5.4 s, and the leaves ended unconfirmed.

**Cause.** The orphans had had the call from the leavers, so they declined it. The root was then bound to call again, but first looked for each of them, for 1.8 s.

**Fix.** It calls again as soon as its children have all answered or declined, and does its looking during that call (V5). With twelve of 36 leaving three times at 581 ms, 5 seeds of 60 broke a deadline, where 11 had; with [B230](B230-way-through-a-leaver.md), 2. *Cost:* the one further call is spent sooner.

**Test.** `ManyLeavesTest.theRootCallsAgainAsSoonAsAChildHasDeclined`.

**Found by** review.
