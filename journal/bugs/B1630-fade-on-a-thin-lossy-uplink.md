# B1630: a key's renewal was taken for a fade that ended the view

**Found by** a change that redrew the test's luck.

**How it showed.** `NarrowUplinkTest.noFadeEndsAView` plays sixty fades of 0.5 s on congested uplinks with 3% loss. It saw one view too many in 16 of 40 draws, and we wrote that about one fade in a hundred costs a view.

**Cause.** That was wrong. A trace showed no verdict at all. The test lasts 45 minutes, and a key is renewed after 40 to 55, which is in about 35% of the draws.

**Fix.** The test allows one view whose cause is the key's age, and no other. Its fades, traffic and seeds are as they were, and it is no longer listed as an open bug.
