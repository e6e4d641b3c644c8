# B1320: an author's order breaks in a merge after two freezes (open)

**Found by** the store's hunt, in seed 1332, one of 2,000. It has not been shown on real processes.

**How it shows.** An author on a thin link sends a burst in mixed priorities, and it and a second member freeze for 11 s. After the merge, the third member's follower is told an urgent message 5 s before earlier bulk ones, although their author is in its view. Nothing is lost.

**Cause.** Not traced. The earlier ones were still open sends of the old view, and the second member had yet to install the new one. No fix was tried.

**Test.** `HuntTest.anAuthorsOrderOutlastsTwoFreezes`. Its seed has passed since the fix of B1200, but that is not proved to have been the cause, so the bug stays listed.
