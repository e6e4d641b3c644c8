# B997: a keyed message expires unseen, and no gap comes

**Found by** a tester of recorded runs, a model.

**How it showed.** An urgent keyed message overtook two with other keys on a thin link. The link was cut, and all expired. The receiver had the urgent one, and heard nothing of the others.

**Cause.** Every hole in a keyed feed was taken for a replaced message, except the last to expire. Consumers had the opposite fault: once anything had expired, every hole counted, though it had been replaced.

**Fix.** A reply says which of the numbers that the asker lacks were replaced, and any other counts as a loss (H9). A node with an unexplained hole changes its fingerprint, so that it asks. Behind an earlier build the old rule holds.
*Cost:* a byte or more for each keyed feed in a reply, and a scan of its numbers while the asker lacks some. A device that is cut off between a live replacement and that word gets a needless gap.

**Test.** `KeyedTest.thatHoldsAlthoughALaterOneHasOvertakenItAndExpiredToo`.
