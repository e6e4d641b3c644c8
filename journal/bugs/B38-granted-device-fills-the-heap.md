# B38: one granted device ran a node out of memory

**How it showed.** As the parent in 16 groups it sent 260,000 empty runs before an install, and every group kept them all. Or it
answered roll calls with 4,000 names that do not exist, and each group kept 12 MB of rosters.

**Cause.** An empty run was weighed as one byte. Rosters were not weighed at all.

**Fix.** A run weighs 128 bytes more, and early runs are charged to the ration for tails. Rosters have a ration of their own (O9). When it is
spent, a group above its share forgets past rosters and whom it misses; further on, large lists of new members are refused. The cost falls on a node
with over some 45,000 members in all its groups, or under this attack: heals then rest on the directory, a late leave may go unconfirmed, and a large group may
take no joiners until memory is free. False names are still listed, as any member can make them.

**Test.** `GrantedHeapTest`, both of whose cases ran out of memory before. On real processes the node outlives the empty runs,
but that demonstration did not always end it before either.

**Found by.** Review.
