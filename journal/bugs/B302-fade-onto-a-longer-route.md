# B302: a fade that ended on a longer route ended a busy link's views

**Found by** review, when verdicts began to go by beats.

**How it showed.** A link of 20 ms faded for 0.5 s, came back at 600 ms, and was given up.

**Cause.** To make splits quicker, a busy link did not wait to see whether the fade had ended on a longer route.

**Fix.** That gain is undone. No busy far link is given up before a fade, half of the longest promised round trip and two beats have passed (L7).
*Cost:* a split between busy sites on short paths takes up to 0.3 s longer, and so do the sends that it catches. The tests of the quicker figures are kept, and expected to fail as B878. Beside each is one that allows for the detour and no more.

**Still open on quiet links,** as a tester, a model, showed on real nodes in nine runs of nine. Their wait counts from the last answer, which may have come a whole beat before the fade.
It would have to count from the first unanswered probe, and allow for a whole round trip of 650 ms. By calculation that adds 0.65 s to an idle split, and a metered one takes up to 4.5 s already, so the beats must be shortened with it. That has not been tried.

**Test.** `BeatsTest.aFadeThatEndsOnALongerRouteEndsNoBusyLink`, and `norAQuietOne`, which is expected to fail.
