# B93: one bridged cut in five is not mended within 5 s

**How it showed.** Sixteen members at 280 ms are cut into halves that meet in one member. At 823493d, 31 of 150 seeds had no common view after 5 s; the test had five that did. Holding a view is not being reached, either: messages that were sent 5 s after the cut were everywhere 7 to 15 s after it in 28 seeds of 30, and never in the other two.

**Cause.** Not traced.

**Fix.** None yet. Begin with the order in which an orphan tries its peers.

**Test.** `BridgedCutTest`, under seeds 1 to 30, expected to fail. It is red if half are late, or if any has not mended after a minute.

**Found by** review.
