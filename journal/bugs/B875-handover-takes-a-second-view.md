# B875: moving the root off a thin uplink made heals late

**Found by** the survey of random networks: two of the four failures in 300, and one eviction.

**How it showed.** A heal had its view in time, and was rekeying again at its deadline.

**Cause.** The nominee's rank rose in the view that the thin root made. It then waited for that view to settle, and made another.

**Fix.** The root nominates in place of calling. The nominee's rank rises at once, the tree turns over, and it makes the only view (T1). If it is still flushing, the root calls after all, and a second view follows as before.
*Cost:* `TakeRoot` has a new type, so a root moves only between nodes of this version.

**Test.** `NarrowUplinkTest.aThinRootIsReplacedByTheOneViewOfAHeal`.
