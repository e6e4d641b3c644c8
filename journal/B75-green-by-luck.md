# B75: the regressions were green by the luck of their random numbers

**How it showed.** At 823493d, under each of six other draws of the nodes' random numbers, two to four of the 78 regressions failed. So nearly any change to the protocol turned an unrelated one red.

**Cause.** They miss real deadlines in some share of all runs, and each was run under one draw.

**Fix.** None yet for the misses, which were not traced one by one. The tests now say so: a scenario in `lab/open-bugs.txt` runs unchanged under ten draws, may lose only time, and is red once all ten pass. `lab/scripts/draws` compares two builds.

The list has the regressions that fail their own draw, or two of the ten. Others, among them `hunt-3520`, `-14313` and `-18128`, fail about one draw in ten, and run under their own alone.

**Test.** `OpenBugsTest` for the mechanism; `RegressionTest`.

**Found by** review.
