# B302: a fade that ended on a longer route ended a busy link's views

**Found by** review, when verdicts began to go by beats.

**How it showed.** A link of 20 ms faded for 0.5 s, came back at 600 ms, and was given up.

**Cause.** To make splits quicker, a busy link did not wait to see whether the fade had ended on a longer route.

**Fix.** That gain is undone. No far link is given up before a fade, half of the longest promised round trip and two beats have passed (L7).
*Cost:* a split between busy sites on short paths takes up to 0.3 s longer, and so do the sends that it catches. The tests of the quicker figures are kept, and expected to fail as B878. Beside each is one that allows for the detour and no more.

**Test.** `BeatsTest.aFadeThatEndsOnALongerRouteEndsNoBusyLink`.
