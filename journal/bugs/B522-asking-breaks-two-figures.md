# B522: asking before trusting breaks three figures (open)

**Found by** the tests, once [R7](../asking-before-trusting.md) was in.

**How it shows.** A twin takes over in a mean of a little over 5.5 s. The slowest heal of `merge-storm` takes about 6 s, against a bar of 5 s and a deadline of 10 s. In about one draw in nine of `crowd-3`, a send waits up to 2.5 s, against 2 s.

**Cause.** A device now waits while it is asked about. The fix closes a leak, so it stays, and so do the figures. That page says what was tried.
Another figure, the bytes of a comparison of registers, holds again since the wait left the tree's door.

**Test.** `TakeoverTest.evenOnLongPathsIfTheFirstLeavesPolitely`, listed in `security`'s `open-bugs.txt`, and those two bars, which are expected to break. A looser bar beside each still holds.

**`crowd-2` has the same cause,** in 5 draws of 24. In the three that were traced, a joiner called the roll 0.4 s after the join. It passed by 8 to 14 joiners that were still being asked about, and their second view followed at once.
A root could wait for those only if reports told it of them, which is not built.
