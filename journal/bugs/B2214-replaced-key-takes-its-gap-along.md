# B2214: a skipped message has no gap if the next one was replaced

**Found by** the store's hunt with `--busy`, in seed 1015.

**How it showed.** A follower was told a position without the order before it, and with no gap.

**Cause.** Only the first position named that order, and it was replaced while it waited.

**Fix.** The wait remembers such messages, and raises their gaps.

**Test.** `BarrierTest.itsReplacementStillRaisesTheGapForWhatItFollowed`.
