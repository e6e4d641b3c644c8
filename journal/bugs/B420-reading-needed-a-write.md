# B420: a full store could not be read, or gave expired messages

**How it showed.** After an upload had filled the disk, no message could be listed or passed on. A disk that messages had filled gave 1,066 expired ones.

**Cause.** Loading erased unsent files, each in one transaction. Readers relied on the sweep for expiry.

**Fix.** Loading writes nothing. Sweeps take at most 256 rows and 512 KiB. A reader skips what has expired, and tells the gap.

**Test.** `KeptDiskTest.anUnsentFileIsErasedInSmallStepsAndReadingDoesNotNeedThat` and `whatHasExpiredIsAGapEvenBeforeItIsDeleted`.

**Found by.** The `store` and `review` testers, both models.
