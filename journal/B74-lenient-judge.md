# B74: the lab passes splits that take over 5 s

**How it showed.** Splits of 5.8, 6.6 and 8.4 s passed at 823493d. `regressions/hunt-1058164.toml` and `hunt-3411.toml` passed only by such allowances, and the hunt judged 6% of its splits.

**Cause.** A split gets 10 s if its side, or any other, has a heal to finish. The time of the largest message on the uplink is added. All the traffic is held against an uplink's slower direction, which doubles the deadlines. And a split within the large message's allowance is judged only if it succeeded.

**Fix.** None yet. Give 10 s only to a side that has itself still to merge, judge each direction by what must cross it, and count a late split as judged.

**Test.** Two cases of `LenienceTest`, expected to fail.

**Found by** review.
