# B2806: idle groups skewed the turns of busy ones

**Found by** the model tester of the core.

**How it showed.** Four of 600 groups were flooded alike. One had 14,616 sends confirmed, and another 147.

**Cause.** The first call on a full link went round all groups. An idle group's turn fell to the next busy one.

**Fix.** It goes round the groups that are waiting. The cost is a pass over the groups in each such poll.

**Test.** `FloodInManyGroupsTest.aFewAmongManyIdleOnesShareTheLinkAlike`.

**It may have redrawn `merge-storm`,** whose draw 0 then dropped 2.35% on one valley's uplink, against a bar of 2%. That was 0.66% without this fix, and 1.0% after later changes elsewhere.
We take it for luck. With another seed it was 0.86%, and 1.78% at `a7c5580a`. Over the first 36 s alone, four other draws gave 0.1, 2.0, 4.7 and 0.9% with the fix, and 1.3, 1.3, 4.1 and 0.3% without. The overflow itself, in the first heal, is not mended.
