# B2802: a member that took two calls from leavers was left out

**Found by** the survey, in network 887541504.

**How it showed.** Three of a site's four members left at once, and the next view lacked the fourth.

**Cause.** It took the first call from one leaver, and the root's second from another, so it had to decline both when it reached the root. A root called again only once.

**Fix.** For a decline it calls a third time, if the deadline of a split has room (`Retries`, V5). *Cost:* a member that always declines can put a view off by one more round trip.

**Test.** `NobodyLeftOutTest.aMemberDeclinesTheSecondCallToo`.
