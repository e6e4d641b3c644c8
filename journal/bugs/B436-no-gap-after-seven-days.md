# B436: no gap after seven days, or for half a file

**How it showed.** A device that returned over seven days after an expiry got no gap. Nor did one whose file expired half fetched.

**Cause.** An empty feed was offered for seven days, whoever was away. A file's parts raised no gap.

**Fix.** Each author's last empty feed for an absent recipient stays on offer. Keeping all would fill the 8,192 feeds once one device is lost. A message that expires without all of its file raises a gap.

**Test.** `ExpiryTest.aDeviceThatWasAwayForLongIsToldOfAGap` and `aFileThatExpiresBeforeItIsWholeIsAGapEvenToWhoeverHadItsMessage`.

**Found by.** A model that read the documents against the promises.
