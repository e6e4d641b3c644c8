# B139: a root leaves just after a merge, and its site-mate makes a view of itself alone

**How it showed.** With no fault, at round trips of 300 to 600 ms, when the root left 50 ms after a merge: in 15 trials of 160 on real processes, and in 8 of 160 at 823493d. If the mate then leaves too, that is confirmed at once, since its last view has nobody else, and the others still send under a key that it held.

**Cause.** Not traced. The mate decides in less than a round trip, so it probably waits for links that it has never measured by too short a guess.

**Fix.** None yet, and none was tried. A sweep could wait for an unmeasured far link by the uplink's own guess of a round trip.

**Test.** `LeaveAfterMergeTest`, expected to fail. It shows the mate's short view under one of its 150 seeds; that the cause is the same is not established.

**Found by** a tester.
