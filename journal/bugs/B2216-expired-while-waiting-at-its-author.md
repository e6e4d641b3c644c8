# B2216: a key that expires while it waits at its author is taken for replaced

**Found by** the store's hunt, in seed 22000946 and two more of 3,000.

**How it showed.** A device that had missed a brief keyed message got no gap for it.

**Cause.** The author's disk was failing, so the message still waited there for its turn. A waiting row is never due, and the listing's fates named only the expired rows that are.

**Fix.** They name the waiting ones too.

**Test.** `HuntTest`, seed 22000946.
