# B545: a starved root keeps its group behind

**Found by** the test of [B541](B541-starved-window.md).

**How it shows.** A member runs once in 400 ms, while another restarts every 4 s. Ten seconds after the last of 12,000 sends, about 200 have no outcome, and one group of six still names that member's processor as its bottleneck.

**Likely cause,** from reading. Nothing moves a root for its processor, and its long cycles pass for a queue, so its limit stays low (O8).

**Still open.** A root that stood aside would cost a second view just when there is least time for one. That was not tried.

**Test.** `StarvedMemberTest.itsGroupsSoonCatchUp`, expected to fail.
