# B968: a long backlog raised a needless gap

**How it showed.** A consumer had acknowledged a brief message, and had yet to read a burst from before it. At the expiry it was told a gap.

**Cause.** Only 256 of its unacknowledged messages were looked up, and any further one counted as lost.

**Fix.** Beyond those, the node lists what it holds of the feed.

**Test.** `ExpiryTest.norIsALongBacklog`.

**Found by.** The store's hunt, seed 11507.
