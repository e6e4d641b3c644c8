# B173: `sub` printed, and counted, a joining bridge's request to compare

**How it showed.** `MosquittoIT.theGroupsOwnTopicIsSharedWithPubAndSub` failed when it was run alone. Its bridge then joins with the first publication, and `harrow sub --count 2` ended on the bridge's envelope.

**Cause.** For [B131](B131-first-stamp-read-late.md) every bridge asked for a round as it joined, even where nobody retains anything.

**Fix.** Dates no longer need that. A bridge that joins others, in a view in which nothing has been said, waits for the first value or digest. Where values are retained, `sub` still shows the envelopes, as the documents say, and so it does when a bridge comes into the middle of a view. It costs nothing.

**Test.** `ReconciliationTest.aBridgeThatJoinsOthersWhoRetainNothingSaysNothing`. The first test's nodes stay in the group, so its bridge does come into the middle of a view, and must ask.
That test now allows for the envelopes (B76).

**Found by.** Review.
