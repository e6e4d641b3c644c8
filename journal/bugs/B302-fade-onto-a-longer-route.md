# B302: a fade that ended on a longer route ended views

**Found by** review, when verdicts began to go by beats.

**How it showed.** A link of 20 ms faded for 0.5 s, came back at 600 ms, and was given up.

**Cause.** To make splits quicker, a busy link did not wait to see whether the fade had ended on a longer route.

**Fix.** That gain is undone. No busy far link is given up before a fade, half of the longest promised round trip and two beats have passed (L7).
*Cost:* a split between busy sites on short paths takes up to 0.3 s longer, and so do the sends that it catches. The tests of the quicker figures are kept, and expected to fail as B878. Beside each is one that allows for the detour and no more.

**Quiet links** still failed, as a tester, a model, showed on real nodes in nine runs of nine. Their wait counted from the last answer, which may have come a whole beat before the fade.
Where beats are frequent, it now counts from the first packet that was missed. Elsewhere the first probe after the fade is given the longest round trip.
*Cost:* a quiet or idle link on a short path is given up as much as 0.6 s later. A link that was lately in use can no longer notice a cut within a second, so that test is kept as B878 too. On the simulator, the wait p99 of a busy relief network of 48 nodes stayed at 414 ms.

**What failed.** One floor for all links hid the extra time that loss and a starved peer are meant to earn, which three of `WatchTest`'s cases showed. Counting on the peer's own probes fails when only one way fades, since it then misses nothing.

**Test.** `BeatsTest.aFadeThatEndsOnALongerRouteEndsNoBusyLink`, `norAQuietOne` and `whereverItFallsBetweenTwoBeats`.
