# B521: a restored deputy, or a copy of an authority with a wrong clock, revokes too little

**Found by** reading, while [B509](B509-restored-authority-revokes-nothing.md) was mended.

**How it shows.** Its revocation misses a replacement that was issued after the copy was made.

**Fix.** A revocation voids every generation, or a deputy's whole warrant, so it depends on no ledger and no clock. See [One key for a name](../one-key-for-a-name.md).
[A clock](../restored-authorities.md) had mended it only for an authority whose clocks were right.

**Test.** `RestoredDeputyTest`, `EnrolmentTest.anOldCopyRevokesWhatItNeverSaw` and `AnnounceIT.anOldCopyOfADeputyShutsOutWhatItHasForgotten`.
