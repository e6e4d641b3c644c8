# B2806: idle groups skewed the turns of busy ones

**Found by** the model tester of the core.

**How it showed.** Four of 600 groups were flooded alike. One had 14,616 sends confirmed, and another 147.

**Cause.** The first call on a full link went round all groups. An idle group's turn fell to the next busy one.

**Fix.** It goes round the groups that are waiting. The cost is a pass over the groups in each such poll.

**Test.** `FloodInManyGroupsTest.aFewAmongManyIdleOnesShareTheLinkAlike`.
