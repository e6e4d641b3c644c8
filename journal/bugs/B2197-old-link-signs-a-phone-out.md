# B2197: an old link signed out a phone that had a good one

**Found by** the model tester of the page.

**How it showed.** After a dead link was opened, the plain address asked for an invitation too.

**Cause.** The link's token replaced the phone's before the server had seen it.

**Fix.** It replaces it only once the server has accepted it. If it is refused, the phone goes on with its own.

**Test.** `UnsentLinesIT.aDeadLinkLeavesThePhoneItsInvitation`.
