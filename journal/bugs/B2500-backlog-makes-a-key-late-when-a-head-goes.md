# B2500: a backlog makes a key late when an overloaded site's head is revoked or stopped

**Found by** the model tester of the core.

**How it showed.** Two sites shared eight groups over 5 Mbit/s, and offered several times that. The best-ranked node of the site without the root was revoked. That site had a key without it after 8.3 to 12.3 s in four runs of four, where 5 s are promised.
A polite stop of that node took 8.9 to 12.5 s. A crash took under 2 s, and so did the revocation of the site's last node.

**Cause.** Only the link to the far head held the numbering back, and the rest waited at the sequencer. When that link went, nothing showed congestion, so the horizon rose from 0.8 to 3 s.
In a trace, one group that had about 12 kB unacknowledged numbered 380 kB in that instant. Eight groups did so on one link, and the head's orphans had to flush it all.

**Fix.** A member that is out of the tree cannot make its path look better (`Window`). Congestion is remembered until all are in the tree again. If entries were queueing, the node's groups together number only one long message more.
The cost is that, within 10 s of a standing queue, little is numbered between a verdict and its view.

**Tests.** `BacklogBeforeKeyTest.aSiteHasAKeyInTimeWhenItsHeadIsRevoked`, `orLeaves` and `howeverManyGroupsThereAre`. On real nodes the slowest of three revocations took 1.2 s, against 0.8 s for the site's last node.
