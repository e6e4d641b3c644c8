# B2710. The longer wait for a stalled peer made a heal through one pair late

**Found by** `OnePairTest`, in the first whole run of the tests after [B140](B140-forgotten-revocation.md) was narrowed. Four of its cases took over 10 s.

**Cause.** A lost device that comes back alone is kept waiting for 5 s, in case a peer that knows of its revocation has stalled. The one pair that joins two sides looks just the same, and the search for it has already taken up to 5 s.

**Fix.** That wait is left out for a device that was lost together with four others or more. So a device that is revoked after such a split is vetted as it was before B140 was narrowed, for 1 to 3 s.

**A wrong guess.** We first counted the peers that are silent. That list is short whatever the side's size, and all four cases still failed.

**Test.** `OnePairTest`, which failed without it.
