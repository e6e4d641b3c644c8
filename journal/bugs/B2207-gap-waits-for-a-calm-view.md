# B2207: a gap does not come while messages expire and views change

**Found by** a model's reading of the design, and then by the test below.

**How it showed.** A device that had missed some brief messages was told no gap while further ones expired under churn.

**Cause.** Each expiry moved the gap's wait on to the present view.

**Fix.** The oldest wait stands.

**Test.** `BarrierTest.aGapComesThoughMessagesKeepExpiringAndViewsKeepChanging`.
