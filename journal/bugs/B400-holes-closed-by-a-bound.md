# B400: a burst in two priorities was partly lost, and signed for

**How it showed.** With no fault, a receiver lacked 2,653 of 9,703 kept messages for good, and its receipts covered them.

**Cause.** Normal messages overtook bulk ones of the same feed, and each left a hole in `Feed.had`. Beyond 2,048 ranges, `Spans.add` closed the lowest hole.

**Fix.** `Spans` is exact, at 8 bytes a range. Only the wire is bounded: a feed with more ranges is asked for in windows, which older nodes answer as they are. A feed with far more ranges than rows forgets numbers whose messages are gone.
The store's format is now 3, which older builds refuse. A feed of format 2 with over 4,096 numbers is recounted from its rows, and such receipts are void, so the node fetches what it lacks. It does not take again what has expired by the group's clock (B429).
An author also took its next number from `had`, so a damaged last row made it use an id twice. It now counts for itself.

**Test.** `ManyHolesTest`, with files that 7f75c2a6 wrote, and `SpansTest`.

**Found by.** The `kept` tester, a model.
