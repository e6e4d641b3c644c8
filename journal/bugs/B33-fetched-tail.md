# B33: a fetched tail was delivered all at once

**How it showed.** A member that was behind when the root died checked 3,060 signatures in one step, against a quota of 128, and did not wait for its clients' room.

**Cause.** A tail might be false, so it was kept apart from the log until the install was certain, and was then delivered by a path of its own with no limits.

**Fix.** Since tails are tagged (B36), a true one joins the log at once, and is delivered and spread like any other entries. The second log, the hand-over and the second way to deliver are deleted. It costs nothing.

**Test.** `FetchedTailTest`, which is the case that showed it.

**Found by** review.
