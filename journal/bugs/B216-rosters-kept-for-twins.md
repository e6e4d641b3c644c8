# B216: past lists of members were kept outside the ration

**How it showed.** `GrantedHeapTest`, in which a granted device lists 4,000 false names in each of 40 groups, ran out of memory after the other tests, and passed alone with 97 MB of its 112 in use.

**Cause.** To notice twin roots (V18), each group kept the members of its last view under another root. Nothing counted those, or gave them up: 72,000 members in that test.

**Fix.** They count against the ration (O9), and go with the other past rosters when it is spent. The set of newcomers (B154) no longer grows to a whole view before it is cut back.
*Cost:* a node that is short of memory may merge twin roots more slowly.

**Test.** `GrantedHeapTest.rostersFullOfFalseNames`, which now also bounds the memory in use.

**Found by** review.
