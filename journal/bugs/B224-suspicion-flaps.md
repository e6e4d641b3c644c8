# B224: a suspicion ended without an answer, and a dead root was offered again

**How it showed.** In a random network at 574 ms, a split that took the root was 60 ms late. The new root gave up its roll call to follow an invitation that led to the old one.

**Cause.** A head suspected its parent, and 20 ms later did not, because the link's timeouts had been reckoned anew. It told its children that its way was sure, which they took for the root's reply to their check (T9).

**Fix.** Only an answer clears a suspicion (L7). *Cost:* none that was measured. The network cannot show the case again, since the fix changes its draws.

**Test.** `FailureDetectorTest.onlyAnAnswerClearsASuspicion`.

**Found by** review.
