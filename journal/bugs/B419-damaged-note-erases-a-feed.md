# B419: one flipped bit erased 500 sound messages

**How it showed.** Their only holder deleted them at its start.

**Cause.** Loading erased every feed whose note or list could not be read.

**Fix.** A header and a list are each on the disk twice, and the rest is counted from the rows. Without either copy the rows stay, and are taken up when a neighbour supplies the header.

**Test.** `KeptDiskTest.aDamagedFeedOrListCostsItsOnlyHolderNoMessage`.

**Found by.** The `store` tester, a model.
